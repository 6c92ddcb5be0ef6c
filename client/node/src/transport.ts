// Sends requests to the servers of one site, until one gives a final answer or the attempts are used up.

import { setTimeout as sleep } from "node:timers/promises";
import { Agent, errors } from "undici";
import { Failure, MISDIRECTED, type Problem, Tries } from "./errors.js";
import { type Json, parse } from "./json.js";
import { type Request, targetOf } from "./request.js";

/** A server names its site in this header, and refuses with 421 a request that names another. */
const SITE = "decant-site";
const CONNECT_MS = 2_000;
const REST_MS = 5_000;
const FIRST_BACKOFF_MS = 25;
const LONGEST_BACKOFF_MS = 2_000;
const LONGEST_RETRY_AFTER_SECONDS = 30;
const NOT_CONNECTED = ["ECONNREFUSED", "ENOTFOUND", "EAI_AGAIN", "UND_ERR_CONNECT_TIMEOUT"];

export interface Options {
  /** The URLs of one site's servers, as a list or separated by commas. */
  servers: string | readonly string[];
  token: string;
  /** The site to keep to. By default, that of the first server to answer. */
  site?: string;
  /** How often a request may be sent. The default is 8. */
  attempts?: number;
  /** How long to wait for one server before trying the next. The default is 15 s. */
  timeoutMs?: number;
  /** The certificates to trust over HTTPS, as PEM, where those of Node.js will not do. */
  ca?: string;
}

interface Response {
  status: number;
  headers: Record<string, string | string[] | undefined>;
  text: string;
}

export interface Answer extends Response {
  json: Json;
}

interface Server {
  origin: string;
  restingUntil?: number;
}

/** The random part keeps clients that failed together from coming back together. */
export function backOff(triesMade: number, leastMs = 0): Promise<void> {
  const ceiling = Math.min(LONGEST_BACKOFF_MS, FIRST_BACKOFF_MS * 2 ** (triesMade - 1));
  return sleep(leastMs + (ceiling * (1 + Math.random())) / 2);
}

export class Transport {
  readonly attempts: number;
  // A field with # is not shown when the client is logged.
  readonly #token: string;
  private readonly servers: Server[];
  private readonly timeoutMs: number;
  private readonly agent: Agent;
  private site: string | undefined;
  private turn: number;

  constructor({ servers, token, site, attempts = 8, timeoutMs = 15_000, ca }: Options) {
    this.servers = (typeof servers === "string" ? servers.split(",") : servers).map(serverAt);
    if (this.servers.length === 0 || !(attempts >= 1) || !(timeoutMs > 0) || !token) {
      throw new TypeError("a token, a timeout above 0, and at least one server and one attempt are required");
    }
    this.attempts = attempts;
    this.#token = token;
    this.timeoutMs = timeoutMs;
    this.agent = new Agent({ connect: { ca, timeout: CONNECT_MS } });
    this.site = site;
    this.turn = Math.floor(Math.random() * this.servers.length);
  }

  close(): Promise<void> {
    return this.agent.close();
  }

  async json<T>(request: Request): Promise<T> {
    return (await this.call(request)).json as T;
  }

  async call(request: Request): Promise<Answer> {
    const tries = new Tries(request.changesSomething ?? false);
    for (let made = 1; ; made++) {
      const answer = await this.once(request);
      if (!(answer instanceof Failure)) return answer;
      const error = tries.add(answer);
      if (made >= this.attempts || !answer.isWorthARetry) throw error;
      await backOff(made, answer.retryAfterMs);
    }
  }

  async once(request: Request): Promise<Answer | Failure> {
    const server = this.nextServer();
    const answer = await this.exchange(server.origin, request);
    server.restingUntil = answer instanceof Failure && answer.blamesTheServer ? performance.now() + REST_MS : undefined;
    return answer;
  }

  /** Takes the servers in turn, but for those that have just failed. If all have, it takes the next. */
  private nextServer(): Server {
    const now = performance.now();
    for (const _ of this.servers) {
      const server = this.advance();
      if (server.restingUntil === undefined) return server;
      if (server.restingUntil <= now) {
        // One call finds out whether it is back. The rest must not all hang on it meanwhile.
        server.restingUntil = now + REST_MS;
        return server;
      }
    }
    return this.advance();
  }

  private advance(): Server {
    this.turn = (this.turn + 1) % this.servers.length;
    return this.servers[this.turn] as Server;
  }

  private async exchange(origin: string, request: Request): Promise<Answer | Failure> {
    const { method, body, waitMs = 0 } = request;
    const path = targetOf(request);
    const headers = {
      ...request.headers,
      authorization: `Bearer ${this.#token}`,
      [SITE]: this.site,
      "content-type": body && (method === "PATCH" ? "application/merge-patch+json" : "application/json"),
    };
    // It covers the body too, and closes the connection, so that a server drops the write that it has not begun.
    const signal = AbortSignal.timeout(Math.ceil(this.timeoutMs + waitMs));
    let answer: Response;
    try {
      // This takes the path as it is. `fetch` would resolve the key "..", even when it is escaped.
      const response = await this.agent.request({ origin, path, method, headers, body, signal });
      answer = { status: response.statusCode, headers: response.headers, text: await response.body.text() };
    } catch (error) {
      if (error instanceof errors.InvalidArgumentError) throw error;
      const { code = "", message } = error as NodeJS.ErrnoException;
      return new Failure(NOT_CONNECTED.includes(code) ? "unsent" : "silent", {
        detail: `${origin}: ${message || code}`,
      });
    }
    if (!this.isOfOurSite(answer)) return new Failure("silent", { detail: `${origin} is not in ${this.site}` });
    if (answer.status >= 300) return failureIn(answer);
    try {
      return { ...answer, json: parse(answer.text) };
    } catch (error) {
      if (!(error instanceof SyntaxError)) throw error;
      return new Failure("silent", { detail: `${origin}: the answer is not JSON` });
    }
  }

  /** Two first calls can race to two sites before either is known. Only the winner's answer may count. */
  private isOfOurSite({ status, headers }: Response): boolean {
    if (headers[SITE] === undefined || status === MISDIRECTED) return true;
    this.site ??= String(headers[SITE]);
    return this.site === headers[SITE];
  }
}

function serverAt(url: string): Server {
  const { origin, href, protocol } = new URL(url);
  if (!/^https?:$/.test(protocol) || href !== `${origin}/`) {
    throw new TypeError(`a server is http://HOST:PORT or https://HOST:PORT, not ${url}`);
  }
  return { origin };
}

function failureIn({ status, headers, text }: Response): Failure {
  const seconds = /^\d+$/.test(String(headers["retry-after"])) ? Number(headers["retry-after"]) : 0;
  return new Failure(status, problemIn(text), Math.min(seconds, LONGEST_RETRY_AFTER_SECONDS) * 1_000);
}

function problemIn(text: string): Problem {
  try {
    return JSON.parse(text) ?? {};
  } catch {
    // Something in front of the server answered, such as a load balancer.
    return {};
  }
}
