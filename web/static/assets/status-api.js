/** The part of the admin API (internal/node/admin/openapi.yaml) that the status page uses. */
const REQUEST_TIMEOUT_MS = 20_000;
export class AdminError extends Error {
    status;
    constructor(status, message) {
        super(message);
        this.status = status;
    }
}
/** Keeps the admin token until the tab closes. */
export function storeToken(token) {
    sessionStorage.setItem("admin-token", token.trim());
}
export function hasToken() {
    return Boolean(sessionStorage.getItem("admin-token"));
}
export async function callAdmin(path, method = "GET") {
    const token = sessionStorage.getItem("admin-token") ?? "";
    if (/[^ -~]/.test(token))
        throw new AdminError(401, "the admin token must be printable ASCII");
    const response = await fetch(`../v1/${path}`, { method, headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    const body = response.headers.get("Content-Type") === "application/json" ? await response.json() : undefined;
    if (!response.ok)
        throw new AdminError(response.status, body?.message ?? `status ${response.status}`);
    return body;
}
