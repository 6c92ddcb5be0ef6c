import json
import random
import unittest
from decimal import Decimal

from decant._deep import parse_deep
from decant._json import encode, parse
from decant._numbers import fraction


class JsonTest(unittest.TestCase):
    def test_every_number_keeps_its_value_and_every_string_its_text(self):
        draw = random.Random(1)
        for _ in range(20_000):
            whole = draw.choice(["", "-"]) + str(draw.randrange(10 ** draw.randrange(23)))
            fraction = draw.choice(["", f".{draw.randrange(10 ** draw.randrange(23))}"])
            exponent = draw.choice(["", f"e{draw.randrange(-400, 400)}"])
            number = whole + fraction + exponent
            string = "".join(draw.choices(["\\", '"', "\ud800", "é", "😀", "\n", number], k=4))
            text = f'{{"s":{json.dumps(string)},"n":[{number}]}}'.encode()
            again = encode(parse(text))
            self.assertEqual(json.loads(again, parse_float=Decimal), json.loads(text, parse_float=Decimal))

    def test_a_number_is_a_decimal_only_if_it_would_be_rounded(self):
        doc = parse(b'{"a":0.30000000000000004,"b":0.1234567890123456789}')
        self.assertEqual([type(it) for it in doc.values()], [float, Decimal])

    def test_a_number_beyond_python_keeps_its_value(self):
        for number in ["7" * 4400, "1e9999999999999999999", "-1.5e-9999999999999999999"]:
            text = f'{{"n":{number}}}'.encode()
            self.assertEqual(encode(parse(text)), text)

    def test_any_depth_is_read(self):
        page = parse(b'{"deep":%b1%b,"next":2}' % (b'[{"a":' * 50_000, b"}]" * 50_000))
        inner = page["deep"]
        for _ in range(50_000):
            inner = inner[0]["a"]
        self.assertEqual((inner, page["next"]), (1, 2))

    def test_the_deep_parser_takes_and_refuses_what_the_json_module_does(self):
        draw = random.Random(2)
        signs = ["[", "]", "{", "}", ",", ":", " ", '"', '"a"', '"\\""', "1", "-2.5", "null", "true", "[]", "{}"]
        usual = json.JSONDecoder(parse_float=fraction).decode

        def value(depth):
            inner = [value(depth - 1) for _ in range(draw.randrange(4) if depth else 0)]
            return draw.choice([inner, {f"{at}]": it for at, it in enumerate(inner)}, '{"', 1, 2.5, None])

        def outcome(read, text):
            try:
                return [read(text)]
            except ValueError:
                return None

        for _ in range(20_000):
            text = json.dumps(value(3), indent=draw.choice([None, 1]))
            at = draw.randrange(len(text) + 1)
            cut, changed = text[:at], text[:at] + draw.choice(signs) + text[at + draw.randrange(2) :]
            for it in [text, cut, changed]:
                self.assertEqual(outcome(parse_deep, it), outcome(usual, it), it)

    def test_what_is_no_document_is_not_sent(self):
        for it in [
            None,
            [],
            "{}",
            {"n": float("nan")},
            {"n": Decimal("Infinity")},
            {"n": b""},
            {"n": [{1: 1, "1": 2}]},
        ]:
            with self.assertRaises((TypeError, ValueError)):
                encode(it)
