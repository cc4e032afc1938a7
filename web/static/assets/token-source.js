/** Gets session tokens from the app. */
var __classPrivateFieldGet = (this && this.__classPrivateFieldGet) || function (receiver, state, kind, f) {
    if (kind === "a" && !f) throw new TypeError("Private accessor was defined without a getter");
    if (typeof state === "function" ? receiver !== state || !f : !state.has(receiver)) throw new TypeError("Cannot read private member from an object whose class did not declare it");
    return kind === "m" ? f : kind === "a" ? f.call(receiver) : f ? f.value : state.get(receiver);
};
var __classPrivateFieldSet = (this && this.__classPrivateFieldSet) || function (receiver, state, value, kind, f) {
    if (kind === "m") throw new TypeError("Private method is not writable");
    if (kind === "a" && !f) throw new TypeError("Private accessor was defined without a setter");
    if (typeof state === "function" ? receiver !== state || !f : !state.has(receiver)) throw new TypeError("Cannot write private member to an object whose class did not declare it");
    return (kind === "a" ? f.call(receiver, value) : f ? f.value = value : state.set(receiver, value)), value;
};
var _TokenSource_instances, _TokenSource_timeoutMs, _TokenSource_waiters, _TokenSource_callTokenFunction;
/** Each timeout in a row doubles the next, up to MAX_TIMEOUT_MS, which bounds the wait after a long outage. */
const MIN_TIMEOUT_MS = 5000;
const MAX_TIMEOUT_MS = 20000;
/** A bearer token (RFC 6750 2.1). Every JWT and stream key has more than 32 characters. */
const TOKEN_PATTERN = /^\s*[\w.~+/=-]{32,}\s*$/;
export class TokenSource {
    constructor(options) {
        _TokenSource_instances.add(this);
        this.options = options;
        _TokenSource_timeoutMs.set(this, MIN_TIMEOUT_MS);
        /** Each waiting caller also takes the result of a call that has timed out, because the app may queue its requests. */
        _TokenSource_waiters.set(this, new Set());
    }
    /** Rejects with an error that is not final if the `token` function times out, or returns other text than a token. */
    async getToken() {
        const { token } = this.options;
        if (typeof token === "string")
            return token;
        const timeoutMs = __classPrivateFieldGet(this, _TokenSource_timeoutMs, "f");
        return new Promise((resolve, reject) => {
            __classPrivateFieldGet(this, _TokenSource_waiters, "f").add(resolve);
            const fail = (error) => {
                __classPrivateFieldGet(this, _TokenSource_waiters, "f").delete(resolve);
                reject(error);
            };
            __classPrivateFieldGet(this, _TokenSource_instances, "m", _TokenSource_callTokenFunction).call(this, token).catch(fail);
            setTimeout(() => {
                if (__classPrivateFieldGet(this, _TokenSource_waiters, "f").has(resolve))
                    __classPrivateFieldSet(this, _TokenSource_timeoutMs, Math.min(2 * timeoutMs, MAX_TIMEOUT_MS), "f");
                fail(new DOMException(`the token function did not return within ${timeoutMs} ms`, "TimeoutError"));
            }, timeoutMs);
        });
    }
}
_TokenSource_timeoutMs = new WeakMap(), _TokenSource_waiters = new WeakMap(), _TokenSource_instances = new WeakSet(), _TokenSource_callTokenFunction = async function _TokenSource_callTokenFunction(tokenFunction) {
    const token = await tokenFunction();
    if (!TOKEN_PATTERN.test(token))
        throw new Error("the token function returned a value that is not a token");
    if (__classPrivateFieldGet(this, _TokenSource_waiters, "f").size > 0)
        __classPrivateFieldSet(this, _TokenSource_timeoutMs, MIN_TIMEOUT_MS, "f");
    for (const resolve of __classPrivateFieldGet(this, _TokenSource_waiters, "f"))
        resolve(token);
    __classPrivateFieldGet(this, _TokenSource_waiters, "f").clear();
};
