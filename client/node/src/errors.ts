// The two ways in which a call fails, and the rule that tells them apart.

/** Every try with one reservation gets such a refusal, so no earlier try can have taken effect. */
const RULINGS = ["condition-failed", "not-home", "reservation-overtaken", "document-not-found", "document-too-large"];
const OVERLOADED = 429;
export const MISDIRECTED = 421;

export abstract class DecantError extends Error {
  constructor(
    message: string,
    /** The stable name of the last answer's reason, or "unknown". */
    readonly code: string,
  ) {
    super(message);
  }
}

/** The server said no, and nothing changed. */
export class Refused extends DecantError {
  override readonly name = "Refused";

  constructor(
    message: string,
    code: string,
    readonly status: number,
    /** With the code "not-home", the site to ask. */
    readonly home?: string,
  ) {
    super(message, code);
  }
}

/** No server gave a final answer. */
export class Unanswered extends DecantError {
  override readonly name = "Unanswered";

  constructor(
    message: string,
    code = "unknown",
    /** Whether the write may land now, later or never. */
    readonly mayTakeEffect = false,
    /** Whether the write comes before every write that begins in its site from now on. */
    readonly isPending = false,
  ) {
    super(message, code);
  }
}

export function isRefusedAs(error: unknown, code: string): boolean {
  return error instanceof Refused && error.code === code;
}

/** A patch or a conditional write may come between a plain write's halves. No try of it has then taken effect. */
export function needsANewReservation(error: unknown): boolean {
  return isRefusedAs(error, "reservation-overtaken") || isRefusedAs(error, "reservation-expired");
}

export interface Problem {
  code?: string;
  detail?: string;
  home?: string;
}

/** How one try failed. */
export class Failure {
  constructor(
    /** The answer's status, or else whether the request may have left. */
    readonly status: number | "silent" | "unsent",
    readonly problem: Problem,
    readonly retryAfterMs = 0,
  ) {}

  get isInDoubt(): boolean {
    return typeof this.status === "number" ? this.status >= 500 : this.status === "silent";
  }

  /** With "not-yet" the server is well, and has waited as long as the caller wanted. */
  get blamesTheServer(): boolean {
    return (
      this.status === "unsent" || this.status === MISDIRECTED || (this.isInDoubt && this.problem.code !== "not-yet")
    );
  }

  get isWorthARetry(): boolean {
    return this.blamesTheServer || this.status === OVERLOADED;
  }
}

/** What the failed tries of one call, or of one op in a batch, may have done. */
export class Tries {
  private mayTakeEffect = false;
  private isPending = false;

  constructor(private readonly changesSomething: boolean) {}

  /** Gives the error to report if this try stays the last. */
  add({ status, problem, isInDoubt }: Failure): Refused | Unanswered {
    const { code = "unknown", detail = `HTTP ${status}`, home } = problem;
    this.mayTakeEffect ||= this.changesSomething && isInDoubt;
    this.isPending ||= code === "write-pending";
    if (typeof status !== "number" || status >= 500 || status === MISDIRECTED) {
      return new Unanswered(detail, code, this.mayTakeEffect, this.isPending);
    }
    // A refusal promises that nothing changed, which an earlier try may have made untrue.
    return this.mayTakeEffect && !RULINGS.includes(code)
      ? new Unanswered(`one try went unanswered, and then: ${detail}`, code, true, this.isPending)
      : new Refused(detail, code, status, home);
  }
}
