import type { Json } from "./json.js";
import { only } from "./options.js";
import type { Request } from "./request.js";
import type { Transport } from "./transport.js";

const LONG_POLL_MS = 20_000;

export interface Change {
  table: string;
  tableId: string;
  key: string;
  version: string;
  /** It is undefined if the document is deleted. */
  doc?: Json;
}

export interface Changes {
  changes: Change[];
  ack: string;
  /** Nothing is left of the writes that this site acknowledged before the call. */
  caughtUp: boolean;
}

/** One of several consumers' parts of a feed, counted from 0. */
export type Share = { segment?: number; segments?: number };

/** Every changed key comes at least once, in no order, so keep the greatest version. */
export class Feed {
  constructor(
    private readonly transport: Transport,
    private readonly name: string,
    private readonly share: Share,
  ) {}

  /** It covers the writes from now on to all tables whose names begin so. It is harmless to repeat. */
  async create(tablePrefix: string): Promise<void> {
    // With the name's generation, a late try does not bring back a feed that has been deleted.
    const { generation } = await this.allFeeds();
    const body = JSON.stringify({ tablePrefix });
    await this.change({ method: "PUT", path: ["feeds", this.name], query: { generation }, body });
  }

  /** Deletes the feed, whether or not it exists. */
  async delete(): Promise<void> {
    // With the feed's id, a late try spares one that was made anew.
    const id = (await this.allFeeds()).feeds.find(({ name }) => name === this.name)?.id ?? "none";
    await this.change({ method: "DELETE", path: ["feeds", this.name], query: { id } });
  }

  /** Some changes that are not acknowledged. It waits for the first one for up to 30 seconds. */
  async changes(options: { waitMs?: number; limit?: number } = {}): Promise<Changes> {
    const { waitMs = LONG_POLL_MS, limit = 1_000 } = only(options, "waitMs", "limit");
    const query = { ...this.share, limit };
    return this.transport.json({ method: "GET", path: ["feeds", this.name, "changes"], query, waitMs });
  }

  acknowledge({ ack }: Changes): Promise<void> {
    return this.change({ method: "POST", path: ["feeds", this.name, "acks"], body: JSON.stringify({ ack }) });
  }

  /** Gives change after change. A page is acknowledged only once the loop has dealt with all of it. */
  async *follow(options: { untilCaughtUp?: boolean } = {}): AsyncGenerator<Change> {
    const { untilCaughtUp = false } = only(options, "untilCaughtUp");
    for (;;) {
      const page = await this.changes({ waitMs: untilCaughtUp ? 0 : LONG_POLL_MS });
      yield* page.changes;
      await this.acknowledge(page);
      if (untilCaughtUp && page.caughtUp) return;
    }
  }

  private allFeeds(): Promise<{ generation: number; feeds: { name: string; id: string }[] }> {
    return this.transport.json({ method: "GET", path: ["feeds"], query: { generationOf: this.name } });
  }

  private async change(request: Request): Promise<void> {
    await this.transport.call({ ...request, changesSomething: true });
  }
}
