import { type Result, runBatch } from "./batch.js";
import { Documents } from "./documents.js";
import { Feed, type Share } from "./feed.js";
import type { Json } from "./json.js";
import type { Op } from "./op.js";
import { only } from "./options.js";
import { type Options, Transport } from "./transport.js";

/**
 * A connection to the API servers of one site, to be shared by the whole program. It fails over among servers but never
 * to another site, because only within a site is a read sure to see an earlier write.
 */
export class Decant {
  private readonly transport: Transport;

  constructor(options: Options) {
    this.transport = new Transport(only(options, "servers", "token", "site", "attempts", "timeoutMs", "ca"));
  }

  /** Of whichever table has the name when a call arrives, or only of the one with this id. */
  documents<T extends object = Json>(table: string, tableId?: string): Documents<T> {
    return new Documents(this.transport, table, tableId);
  }

  /** Up to 1,000 ops. It is not atomic, and throws no DecantError: look at the `error` of each result. */
  batch(ops: readonly Op[]): Promise<Result[]> {
    return runBatch(this.transport, ops);
  }

  /** A feed of this site, or the share of one of several consumers. */
  feed(name: string, share: Share = {}): Feed {
    return new Feed(this.transport, name, only(share, "segment", "segments"));
  }

  close(): Promise<void> {
    return this.transport.close();
  }
}
