/** Gets session tokens from the app. */
/** Each timeout in a row doubles the next, so a function that is always slower still succeeds. */
const MIN_TIMEOUT_MS = 5000;
/** A bearer token (RFC 6750 2.1). Every JWT and stream key has more than 32 characters. */
const TOKEN_PATTERN = /^\s*[\w.~+/=-]{32,}\s*$/;
export class TokenSource {
    options;
    #timeoutMs = MIN_TIMEOUT_MS;
    constructor(options) {
        this.options = options;
    }
    /** Rejects with an error that is not final if the `token` function times out, or returns other text than a token. */
    async getToken() {
        const { token } = this.options;
        if (typeof token === "string")
            return token;
        const timeoutMs = this.#timeoutMs;
        let timer;
        const timeout = new Promise((_resolve, reject) => {
            timer = setTimeout(() => {
                this.#timeoutMs = 2 * timeoutMs;
                reject(new DOMException(`the token function did not return within ${timeoutMs} ms`, "TimeoutError"));
            }, timeoutMs);
        });
        try {
            const result = await Promise.race([token(), timeout]);
            this.#timeoutMs = MIN_TIMEOUT_MS;
            if (!TOKEN_PATTERN.test(result))
                throw new Error("the token function returned a value that is not a token");
            return result;
        }
        finally {
            clearTimeout(timer);
        }
    }
}
