/** The part of the admin API (internal/node/admin/openapi.yaml) that the status page uses. */
import { fetchWithTimeout } from "./compatibility.js";
const REQUEST_TIMEOUT_MS = 20000;
export class AdminError extends Error {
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
export async function fetchAdmin(path, method = "GET") {
    var _a;
    const token = (_a = sessionStorage.getItem("admin-token")) !== null && _a !== void 0 ? _a : "";
    if (/[^ -~]/.test(token))
        throw new AdminError(401, "the admin token must be printable ASCII");
    return fetchWithTimeout(`../v1/${path}`, { method, headers: { Authorization: `Bearer ${token}` } }, REQUEST_TIMEOUT_MS);
}
export async function callAdmin(path, method = "GET") {
    var _a;
    const response = await fetchAdmin(path, method);
    const body = response.headers.get("Content-Type") === "application/json" ? await response.json() : undefined;
    if (!response.ok)
        throw new AdminError(response.status, (_a = body === null || body === void 0 ? void 0 : body.message) !== null && _a !== void 0 ? _a : `status ${response.status}`);
    return body;
}
