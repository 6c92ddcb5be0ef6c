import { isRefusedAs } from "./errors.js";
import { type Json, parse } from "./json.js";
import { type Condition, digestOf, type PutOptions, refusesDigests, seal, type Write } from "./op.js";
import { type Query, spell } from "./request.js";
import { backOff, type Transport } from "./transport.js";

const METHODS = { put: "PUT", patch: "PATCH", delete: "DELETE" } as const;

export interface Document<T = Json> {
  key: string;
  /** Versions of one key compare as plain strings, and the greater wins. */
  version: string;
  doc: T;
}

/** It may be short or empty. Only the last has no cursor. */
export interface Page<T = Json> {
  docs: Document<T>[];
  cursor: string | null;
}

/** Documents that are fetched a page at a time. Iterate over it, or follow its cursors with `page`. */
export class Listing<T = Json> implements AsyncIterable<Document<T>> {
  constructor(
    private readonly transport: Transport,
    private readonly table: string,
    private readonly query: Query,
  ) {}

  page(cursor?: string): Promise<Page<T>> {
    const query = { ...this.query, cursor };
    return this.transport.json({ method: "GET", path: ["tables", this.table, "docs"], query });
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<Document<T>> {
    let page = await this.page();
    yield* page.docs;
    while (page.cursor !== null) {
      page = await this.page(page.cursor);
      yield* page.docs;
    }
  }
}

/** The documents of one table, which the caller says are of the type `T`. Every write gives its version. */
export class Documents<T extends object = Json> {
  constructor(
    private readonly transport: Transport,
    private readonly table: string,
    private readonly tableId?: string,
  ) {}

  /** With `atLeast`, it waits until this site has that version, or throws Unanswered with the code "not-yet". */
  async get(key: string, options: { atLeast?: string; waitMs?: number } = {}): Promise<Document<T> | undefined> {
    const { atLeast, waitMs } = options;
    const path = this.path("docs", key);
    const query = { tableId: this.tableId, atLeast };
    try {
      const { headers, text } = await this.transport.call({ method: "GET", path, query, waitMs });
      return { key, version: String(headers.etag).replace(/^W\/|"/g, ""), doc: parse<T>(text) };
    } catch (error) {
      if (isRefusedAs(error, "document-not-found")) return undefined;
      throw error;
    }
  }

  put(key: string, doc: T, options: PutOptions = {}): Promise<string> {
    return this.write(key, { ...options, op: "put", doc });
  }

  /** Merges an object into the document (RFC 7396). It is refused if there is no document. */
  patch(key: string, patch: Json, options: Condition = {}): Promise<string> {
    return this.write(key, { ...options, op: "patch", doc: patch });
  }

  delete(key: string, options: Condition = {}): Promise<string> {
    return this.write(key, { ...options, op: "delete" });
  }

  /**
   * Puts what `change` makes of the document, or of undefined, unless somebody wrote it meanwhile. Then it begins
   * again, and after so many `rounds` it is refused as "condition-failed". It never begins again after a put that went
   * unanswered, which could apply the change twice.
   */
  async update(
    key: string,
    change: (doc: T | undefined) => T | Promise<T>,
    { ttlMs, rounds = 32 }: { ttlMs?: number; rounds?: number } = {},
  ): Promise<Document<T>> {
    for (let made = 1; ; made++) {
      const old = await this.get(key);
      const doc = await change(old?.doc);
      try {
        return { key, version: await this.put(key, doc, { ifMatch: old?.version, ifAbsent: !old, ttlMs }), doc };
      } catch (error) {
        if (!isRefusedAs(error, "condition-failed") || made >= rounds) throw error;
      }
      await backOff(made);
    }
  }

  /** Every document of the table, or of one of several segments, in no useful order. */
  scan(options: { segment?: number; segments?: number; pageSize?: number } = {}): Listing<T> {
    return this.listing({ segment: options.segment, segments: options.segments }, options.pageSize);
  }

  /** The documents whose keys begin so, by their UTF-8 bytes. The prefix must contain the table's separator. */
  list(prefix: string, options: { order?: "asc" | "desc"; after?: string; pageSize?: number } = {}): Listing<T> {
    return this.listing({ prefix, order: options.order ?? "asc", after: options.after }, options.pageSize);
  }

  private listing(query: Query, limit = 1_000): Listing<T> {
    return new Listing(this.transport, this.table, { ...query, tableId: this.tableId, limit });
  }

  /** All tries carry one reservation. Without it, a try that was given up could undo the caller's next write. */
  private async write(key: string, write: Write): Promise<string> {
    const sealed = seal({ ...write, table: this.table, key });
    const { ifMatch, ifAbsent, ttlMs, body } = sealed;
    const reservation = await this.reserve(key, digestOf(sealed)).catch((error) =>
      refusesDigests(error) ? this.reserve(key) : Promise.reject(error),
    );
    const { version } = await this.transport.json<{ version: string }>({
      method: METHODS[write.op],
      path: this.path("docs", key),
      query: { tableId: this.tableId, ttl: spell(ttlMs), reservation },
      headers: {
        "if-match": ifMatch === undefined || ifMatch === "*" ? ifMatch : `"${ifMatch}"`,
        "if-none-match": ifAbsent ? "*" : undefined,
      },
      body,
      changesSomething: true,
    });
    return version;
  }

  private async reserve(key: string, digest?: string): Promise<string> {
    const path = this.path("reservations", key);
    const query = { tableId: this.tableId, digest };
    return (await this.transport.json<{ reservation: string }>({ method: "POST", path, query })).reservation;
  }

  private path(part: string, key: string): string[] {
    return ["tables", this.table, part, key];
  }
}
