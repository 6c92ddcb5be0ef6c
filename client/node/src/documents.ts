import { isRefusedAs, needsANewReservation } from "./errors.js";
import type { Json } from "./json.js";
import { type Condition, digestOf, type PutOptions, refusesDigests, type Sealed, seal, type Write } from "./op.js";
import { only } from "./options.js";
import { naming, type Query, spell } from "./request.js";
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
    return (await this.read(key, only(options, "atLeast", "waitMs")))?.document;
  }

  async put(key: string, doc: T, options: PutOptions = {}): Promise<string> {
    return this.write(key, { ...only(options, "ifMatch", "ifAbsent", "ttlMs"), op: "put", doc });
  }

  /** Merges an object into the document (RFC 7396). It is refused if there is no document. */
  async patch(key: string, patch: Json, options: Condition = {}): Promise<string> {
    return this.write(key, { ...only(options, "ifMatch"), op: "patch", doc: patch });
  }

  async delete(key: string, options: Condition = {}): Promise<string> {
    return this.write(key, { ...only(options, "ifMatch"), op: "delete" });
  }

  /**
   * Puts what `change` makes of the document, or of undefined, unless somebody wrote it meanwhile. Then it begins
   * again, and after so many `rounds` it is refused as "condition-failed". It never begins again after a put that went
   * unanswered, which could apply the change twice.
   */
  async update(
    key: string,
    change: (doc: T | undefined) => T | Promise<T>,
    options: { ttlMs?: number; rounds?: number } = {},
  ): Promise<Document<T>> {
    const { ttlMs, rounds = 32 } = only(options, "ttlMs", "rounds");
    for (let made = 1; ; made++) {
      const old = await this.read(key, {});
      const doc = await change(old?.document.doc);
      const put = { op: "put", doc, ifMatch: old?.document.version, ifAbsent: !old, ttlMs } as const;
      try {
        return { key, version: await this.write(key, put, old?.text), doc };
      } catch (error) {
        if (!isRefusedAs(error, "condition-failed") || made >= rounds) throw error;
      }
      await backOff(made);
    }
  }

  /** Every document of the table, or of one of several segments, in no useful order. */
  scan(options: { segment?: number; segments?: number; pageSize?: number } = {}): Listing<T> {
    const { segment, segments, pageSize } = only(options, "segment", "segments", "pageSize");
    return this.listing({ segment, segments }, pageSize);
  }

  /** The documents whose keys begin so, by their UTF-8 bytes. The prefix must contain the table's separator. */
  list(prefix: string, options: { order?: "asc" | "desc"; after?: string; pageSize?: number } = {}): Listing<T> {
    const { order = "asc", after, pageSize } = only(options, "order", "after", "pageSize");
    return this.listing({ prefix, order, after }, pageSize);
  }

  private async read(key: string, { atLeast, waitMs }: { atLeast?: string; waitMs?: number }) {
    const query = { tableId: this.tableId, atLeast };
    const request = { method: "GET", path: this.path("docs", key), query, headers: naming(key), waitMs } as const;
    try {
      const { headers, text, json } = await this.transport.call(request);
      return { text, document: { key, version: String(headers.etag).replace(/^W\/|"/g, ""), doc: json as T } };
    } catch (error) {
      if (isRefusedAs(error, "document-not-found")) return undefined;
      throw error;
    }
  }

  private listing(query: Query, limit = 1_000): Listing<T> {
    return new Listing(this.transport, this.table, { ...query, tableId: this.tableId, limit });
  }

  private async write(key: string, write: Write, earlier?: string): Promise<string> {
    const sealed = seal({ ...write, table: this.table, key }, earlier);
    for (let made = 1; ; made++) {
      try {
        return await this.reserveAndWrite(sealed, METHODS[write.op]);
      } catch (error) {
        if (made >= this.transport.attempts || !needsANewReservation(error)) throw error;
      }
    }
  }

  /** All tries carry one reservation. Without it, a try that was given up could undo the caller's next write. */
  private async reserveAndWrite(sealed: Sealed, method: (typeof METHODS)[Write["op"]]): Promise<string> {
    const { key, ifMatch, ifAbsent, ttlMs, body } = sealed;
    const reservation = await this.reserve(key, digestOf(sealed)).catch((error) =>
      refusesDigests(error) ? this.reserve(key) : Promise.reject(error),
    );
    const { version } = await this.transport.json<{ version: string }>({
      method,
      path: this.path("docs", key),
      query: { tableId: this.tableId, ttl: spell(ttlMs), reservation },
      headers: {
        ...naming(key),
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
    const request = { method: "POST", path, query, headers: naming(key) } as const;
    return (await this.transport.json<{ reservation: string }>(request)).reservation;
  }

  private path(part: string, key: string): string[] {
    return ["tables", this.table, part, key];
  }
}
