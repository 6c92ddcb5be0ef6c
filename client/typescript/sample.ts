// A client whose types are generated from the OpenAPI file. ./check generates them, and type-checks this.
// It sends each call once. Before you add retries of writes, read "Sending a write again" in docs/api.md.

import createClient from "openapi-fetch";
import type { components, paths } from "./decant";

type Schemas = components["schemas"];

export function connect(baseUrl: string, token: string, table: string) {
  const api = createClient<paths>({ baseUrl, headers: { Authorization: `Bearer ${token}` } });
  const params = { path: { table } };
  const at = (key: string) => ({ path: { table, key } });

  return {
    create: () => answer(api.PUT("/v1/tables/{table}", { params, body: { placement: "hot", shards: 4 } })),
    rate: (key: string) => answer(api.PUT("/v1/tables/{table}/docs/{key}", { params: at(key), body: { stars: 5 } })),
    move: (shards: number) => answer(api.POST("/v1/tables/{table}/moves", { params, body: { shards } })),

    async rateAll(keys: string[]): Promise<number[]> {
      const ops = keys.map((key) => ({ op: "put" as const, table, key, doc: { stars: 5 } }));
      const { results } = await answer(api.POST("/v1/batch", { body: { ops } }));
      return results.map(({ status }) => status);
    },

    async *keys(): AsyncGenerator<string> {
      let cursor: string | undefined;
      do {
        const page = await answer(api.GET("/v1/tables/{table}/docs", { params: { ...params, query: { cursor } } }));
        yield* page.docs.map(({ key }) => key);
        cursor = page.cursor ?? undefined;
      } while (cursor !== undefined);
    },
  };
}

async function answer<T>(call: Promise<{ data?: T; error?: Schemas["Problem"] }>): Promise<T> {
  const { data, error } = await call;
  if (data === undefined) throw new Error(`${error?.code}: ${error?.detail}`);
  return data;
}

// @ts-expect-error The types refuse too: a document is an object.
export const notADocument: Schemas["Document"] = 5;
