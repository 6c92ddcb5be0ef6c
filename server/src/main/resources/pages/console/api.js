// The console is an ordinary client of the API. Its token lasts as long as the tab.

const TOKEN = "decant-token";
const TIMEOUT_MILLIS = 10_000;

export const isSignedIn = () => sessionStorage.getItem(TOKEN) !== null;
export const signIn = (token) => sessionStorage.setItem(TOKEN, token);
export const signOut = () => sessionStorage.removeItem(TOKEN);

/** A 4xx or 5xx. Any other error means that the server did not answer. */
export class Problem extends Error {
  constructor(status, detail) {
    super(detail ?? `HTTP ${status}`);
    this.status = status;
  }
}

/** A template tag that escapes each value: url`/v1/tables/${name}`. */
export const url = (parts, ...values) => String.raw(parts, ...values.map(encodeURIComponent));

export const get = (path, patience) => call("GET", path, undefined, patience);
export const post = (path, body, key, patience) => call("POST", path, body && JSON.stringify(body), patience, key);

export const send = (method, path) => call(method, path);

/** For what a token may lack the right to see, on a page that is useful without it. */
export const getIfAllowed = (path) => get(path).catch((error) => (error.status === 403 ? null : Promise.reject(error)));

async function call(method, path, body, patienceMillis = TIMEOUT_MILLIS, idempotencyKey) {
  const response = await fetch(path, {
    method,
    body,
    headers: {
      Authorization: `Bearer ${sessionStorage.getItem(TOKEN)}`,
      "Content-Type": "application/json",
      "Decant-Time": Date.now(),
      ...(idempotencyKey && { "Idempotency-Key": idempotencyKey }),
    },
    signal: AbortSignal.timeout(patienceMillis),
  });
  if (response.ok) return response.json();
  const problem = await response.json().catch(() => ({}));
  throw new Problem(response.status, problem.detail);
}
