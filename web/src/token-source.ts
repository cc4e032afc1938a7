/** Gets session tokens from the app. */

/** Each timeout in a row doubles the next, up to MAX_TIMEOUT_MS, which bounds the wait after a long outage. */
const MIN_TIMEOUT_MS = 5000;
const MAX_TIMEOUT_MS = 20_000;
/** A bearer token (RFC 6750 2.1). Every JWT and stream key has more than 32 characters. */
const TOKEN_PATTERN = /^\s*[\w.~+/=-]{32,}\s*$/;

export type TokenOption = string | (() => string | Promise<string>);

export class TokenSource {
  #timeoutMs = MIN_TIMEOUT_MS;
  /** Each waiting caller also takes the result of a call that has timed out, because the app may queue its requests. */
  readonly #waiters = new Set<(token: string) => void>();

  constructor(private readonly options: { token: TokenOption }) {}

  /** Rejects with an error that is not final if the `token` function times out, or returns other text than a token. */
  async getToken(): Promise<string> {
    const { token } = this.options;
    if (typeof token === "string") return token;
    const timeoutMs = this.#timeoutMs;
    return new Promise((resolve, reject) => {
      this.#waiters.add(resolve);
      const fail = (error: unknown) => {
        this.#waiters.delete(resolve);
        reject(error);
      };
      this.#callTokenFunction(token).catch(fail);
      setTimeout(() => {
        if (this.#waiters.has(resolve)) this.#timeoutMs = Math.min(2 * timeoutMs, MAX_TIMEOUT_MS);
        fail(new DOMException(`the token function did not return within ${timeoutMs} ms`, "TimeoutError"));
      }, timeoutMs);
    });
  }

  async #callTokenFunction(tokenFunction: () => string | Promise<string>): Promise<void> {
    const token = await tokenFunction();
    if (!TOKEN_PATTERN.test(token)) throw new Error("the token function returned a value that is not a token");
    if (this.#waiters.size > 0) this.#timeoutMs = MIN_TIMEOUT_MS;
    for (const resolve of this.#waiters) resolve(token);
    this.#waiters.clear();
  }
}
