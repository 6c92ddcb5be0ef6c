import json
import random
import unittest
from decimal import Decimal

from decant._json import encode, parse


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

    def test_what_is_no_document_is_not_sent(self):
        for it in [None, [], "{}", {"n": float("nan")}, {"n": Decimal("Infinity")}, {"n": b""}]:
            with self.assertRaises((TypeError, ValueError)):
                encode(it)
