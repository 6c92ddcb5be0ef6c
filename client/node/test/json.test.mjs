import assert from "node:assert/strict";
import { test } from "node:test";
import { ExactNumber, encode, parse } from "../dist/json.js";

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
      encode(parse(`{"s":${text},"n":[ ${number}]}`)),
    );
    assert.equal(textAgain, text);
    assert.equal(valueIn(numberAgain), valueIn(number), number);
  }
});

test("a number is an ExactNumber only if it would be rounded", () => {
  const doc = parse('{"a":0.30000000000000004,"b":1e21,"c":9007199254740993}');
  assert.deepEqual(doc, { a: 0.1 + 0.2, b: 1e21, c: new ExactNumber("9007199254740993") });
  assert.equal(encode({ id: 2n ** 64n }), '{"id":18446744073709551616}');
});

test("what is no document is not sent", () => {
  for (const it of [undefined, null, [], "{}", Promise.resolve({}), { n: Number.NaN }, { n: 1 / 0 }]) {
    assert.throws(() => encode(it), TypeError);
  }
  assert.throws(() => new ExactNumber('1,"admin":true'), TypeError);
});
