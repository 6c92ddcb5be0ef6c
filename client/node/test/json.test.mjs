import assert from "node:assert/strict";
import { test } from "node:test";
import { ExactNumber, parse, stringify } from "../dist/json.js";

let seed = 1;
function below(limit) {
  seed = (seed * 48_271) % 2_147_483_647;
  return seed % limit;
}
const digits = (count) => Array.from({ length: count }, () => below(10)).join("");

/** A number's sign, digits and exponent, which are the same however it is spelled. */
function valueIn(text) {
  const [, whole, fraction = "", exponent = 0] = /^(-?\d+)(?:\.(\d+))?(?:e(.+))?$/i.exec(text);
  const all = String(BigInt(whole + fraction));
  const significant = all.replace(/0+$/, "");
  return significant && `${significant}e${exponent - fraction.length + all.length - significant.length}`;
}

test("every number keeps its value, and a string that looks like one stays a string", () => {
  for (let round = 0; round < 20_000; round++) {
    const whole = below(4) ? `${1 + below(9)}${digits(below(22))}` : "0";
    const fraction = below(2) ? `.${digits(1 + below(22))}` : "";
    const exponent = below(2) ? `${"eE"[below(2)]}${["", "+", "-"][below(3)]}${below(400)}` : "";
    const number = `${below(2) ? "-" : ""}${whole}${fraction}${exponent}`;
    const text = JSON.stringify(below(2) ? `\\":${number}\\` : "");
    const [, textAgain, numberAgain] = /^{"s":(".*"),"n":\[(.*)]}$/.exec(
      stringify(parse(`{"s":${text},"n":[ ${number}]}`)),
    );
    assert.equal(textAgain, text);
    assert.equal(valueIn(numberAgain), valueIn(number), number);
  }
});

test("an update keeps the text of every number that it leaves alone, through any copy", () => {
  const copiers = [(it) => ({ ...it }), structuredClone, (it) => JSON.parse(JSON.stringify(it))];
  for (let round = 0; round < 20_000; round++) {
    const whole = `${1 + below(9)}${digits(below(18))}${"0".repeat(below(3) * below(9))}`;
    const number = `${below(2) ? "-" : ""}${whole}${["", ".0", `.${digits(1 + below(20))}`, `E${below(330)}`][below(4)]}`;
    const text = (votes) => `{"n":${number},"inner":[{"n":${number}},1.0],"votes":${votes}}`;
    const copy = copiers[below(3)](parse(text("1.0")));
    assert.equal(stringify({ ...copy, votes: copy.votes + 1 }, text("1.0")), text(2));
  }
});

test("a large integer is never read as a number, which would be another", () => {
  for (const text of ["1152921504606847000", "1234000000000000000000000"]) {
    assert.deepEqual(parse(`{"n":${text}}`).n, new ExactNumber(text));
  }
});

test("a program's own numbers come back as numbers", () => {
  for (let round = 0; round < 20_000; round++) {
    const n = (below(2) ? -1 : 1) * below(2e9) * 10 ** below(16) || 1e18;
    assert.deepEqual(parse(stringify({ n })), { n });
  }
  assert.deepEqual(parse('{"n":1000000000000000000}'), { n: 1e18 });
});

test("adding to an ExactNumber fails, and joins no texts", () => {
  const id = new ExactNumber("1234567890123456789");
  assert.throws(() => id + 1, TypeError);
  assert.equal(BigInt(id), 1234567890123456789n);
  assert.equal(`${id}`, id.text);
});

test("an append keeps the spellings before it", () => {
  const doc = { all: [{ n: 10 }, 2, 3] };
  assert.equal(stringify(doc, '{"all":[{"n":10.0},2.0]}'), '{"all":[{"n":10.0},2.0,3]}');
});

test("an element that has shifted does not take another's spelling", () => {
  assert.equal(stringify({ all: [2] }, '{"all":[2.0,2]}'), '{"all":[2]}');
});

test("a document that looks like a copied number is not taken for one", () => {
  const copy = JSON.parse(JSON.stringify(new ExactNumber("1")));
  assert.throws(() => stringify({ n: { ...copy, "decant.exactNumber": "other" } }), TypeError);
  assert.throws(() => stringify({ n: { ...copy, text: '1,"admin":true' } }), TypeError);
  assert.equal(stringify({ n: { text: "1" } }), '{"n":{"text":"1"}}');
});

test("any depth and any string is read beside a large number", () => {
  const deep = `${"[".repeat(100_000)}${"]".repeat(100_000)}`;
  const page = parse(`{"deep":${deep},"text":"${'\\"'.repeat(500_000)}","id":1234567890123456789}`);
  assert.equal(String(page.id), "1234567890123456789");
});

test("what JSON cannot hold is refused", () => {
  const odd = [
    new Date("31.01.2027"),
    new Set([1]),
    new Map(),
    /a/,
    new Error("no"),
    new Uint8Array(1),
    () => 1,
    Symbol(),
  ];
  for (const it of [...odd, [undefined], Promise.resolve(1)]) assert.throws(() => stringify({ it }), TypeError);
  assert.equal(stringify({ at: new Date(0), none: undefined }), '{"at":"1970-01-01T00:00:00.000Z"}');
});

test("a number is an ExactNumber only if it would be rounded", () => {
  const doc = parse('{"a":0.30000000000000004,"b":1e21,"c":9007199254740993}');
  assert.deepEqual(doc, { a: 0.1 + 0.2, b: 1e21, c: new ExactNumber("9007199254740993") });
  assert.equal(stringify({ id: 2n ** 64n }), '{"id":18446744073709551616}');
});

test("what is no document is not sent", () => {
  for (const it of [undefined, null, [], "{}", Promise.resolve({}), { n: Number.NaN }, { n: 1 / 0 }]) {
    assert.throws(() => stringify(it), TypeError);
  }
  assert.throws(() => new ExactNumber('1,"admin":true'), TypeError);
});
