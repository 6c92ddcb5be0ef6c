// Batches, in which each op is reserved, repeated and judged as its single call would be.

import { Failure, isRefusedAs, needsANewReservation, type Problem, type Refused, Tries, Unanswered } from "./errors.js";
import type { Json } from "./json.js";
import { digestOf, type Op, refusesDigests, type Sealed, seal } from "./op.js";
import { spell } from "./request.js";
import { backOff, type Transport } from "./transport.js";

/** The `error` that the single call would have thrown, or else its answer. A get of nothing has no version. */
export interface Result {
  version?: string;
  doc?: Json;
  error?: Refused | Unanswered;
  /** Whether a backfill found another document or a deletion. */
  skipped?: boolean;
}

interface Entry extends Problem {
  status: number;
  version?: string;
  doc?: Json;
  reservation?: string;
  skipped?: boolean;
}

/** An op on its way, with the last that was heard of it. */
interface Step {
  op: Sealed;
  name: string;
  answer?: Entry;
  error?: Refused | Unanswered;
}

export async function runBatch(transport: Transport, ops: readonly Op[]): Promise<Result[]> {
  const steps: Step[] = ops.map((op) => ({ op: seal(op), name: JSON.stringify([op.table, op.key]) }));
  const unsettled = new Set<string>();
  for (const stage of stagesOf(steps)) {
    const writes = stage.filter(({ op }) => op.op !== "get");
    // The earlier write may yet land, and could then undo this one.
    for (const step of writes.filter(({ name }) => unsettled.has(name))) {
      step.error = new Unanswered("not sent, as an earlier write of its key went unanswered");
    }
    let left = stage.filter(isWell);
    for (let made = 0; made < transport.attempts && left.length > 0; made++) {
      await reserveAndSend(transport, left);
      left = left.filter(({ error }) => needsANewReservation(error));
    }
    for (const { name } of writes.filter(({ error }) => error instanceof Unanswered)) unsettled.add(name);
  }
  return steps.map(resultOf);
}

async function reserveAndSend(transport: Transport, steps: Step[]) {
  // All tries of a backfill are one write anyway.
  const reserving = steps.filter(({ op }) => op.op !== "get" && op.op !== "backfill");
  await settle(transport, reserving, ({ op }) => reservationFor(op, digestOf(op)), false);
  const withoutDigests = reserving.filter(({ error }) => refusesDigests(error));
  await settle(transport, withoutDigests, ({ op }) => reservationFor(op), false);
  await settle(transport, steps.filter(isWell), ({ op, answer }) => entryFor(op, answer?.reservation), true);
}

function isWell({ error }: Step): boolean {
  return error === undefined;
}

/** A request has one op for a key. With more, a repeat could let a get find a later write, or reorder two. */
function stagesOf(steps: Step[]): Step[][] {
  const seen = new Map<string, number>();
  const stages: Step[][] = [];
  for (const step of steps) {
    const earlier = seen.get(step.name) ?? 0;
    seen.set(step.name, earlier + 1);
    stages[earlier] ??= [];
    stages[earlier].push(step);
  }
  return stages;
}

/** Sends the steps, and again those that are worth it, until each has its answer or the attempts are used up. */
async function settle(transport: Transport, steps: Step[], textOf: (step: Step) => string, mayWrite: boolean) {
  let left = steps.map((step) => ({ step, text: textOf(step), tries: new Tries(mayWrite && step.op.op !== "get") }));
  for (let made = 1; left.length > 0; made++) {
    const body = `{"ops":[${left.map(({ text }) => text).join(",")}]}`;
    const whole = await transport.once({ method: "POST", path: ["batch"], query: { reserved: "true" }, body });
    const answers = whole instanceof Failure ? left.map(() => whole) : answersIn(whole.json);
    left = left.filter(({ step, tries }, at) => {
      const answer = answers[at] ?? new Failure("silent", { detail: "the answer has no result for this op" });
      if (answer instanceof Failure) {
        step.error = tries.add(answer);
        return answer.isWorthARetry && made < transport.attempts;
      }
      step.answer = answer;
      step.error = undefined;
      return false;
    });
    if (left.length > 0) await backOff(made, whole instanceof Failure ? whole.retryAfterMs : 0);
  }
}

function answersIn({ results = [] }: { results?: Entry[] }): (Entry | Failure)[] {
  return results.map((it) => (it.status < 300 ? it : new Failure(it.status, it)));
}

function reservationFor({ table, tableId, key }: Sealed, digest?: string): string {
  return JSON.stringify({ op: "reserve", table, tableId, key, digest });
}

function entryFor({ op, table, tableId, key, ifMatch, ifAbsent, ttlMs, body }: Sealed, reservation?: string): string {
  const ifNoneMatch = ifAbsent ? "*" : undefined;
  const fields = JSON.stringify({ op, table, tableId, key, reservation, ifMatch, ifNoneMatch, ttl: spell(ttlMs) });
  // The document must go in as the very text of its digest.
  return body === undefined ? fields : `${fields.slice(0, -1)},"doc":${body}}`;
}

function resultOf({ op, answer, error }: Step): Result {
  if (error === undefined) return { version: answer?.version, doc: answer?.doc, skipped: answer?.skipped };
  return op.op === "get" && isRefusedAs(error, "document-not-found") ? {} : { error };
}
