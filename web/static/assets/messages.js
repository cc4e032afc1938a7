/** Turns an error into a cause and a next step for someone who is not a programmer. */
import { UnsupportedBrowserError } from "./compatibility.js";
import { StatusError } from "./connection.js";
const CAMERA_MESSAGES = {
    NotAllowedError: "The camera or microphone is blocked. Allow both in this site's browser settings, and try again.",
    NotFoundError: "No camera was found. Connect one, and try again.",
    NotReadableError: "The camera does not start. Close other apps that use it, and try again.",
};
const SHOW_END_PATTERN = /show.(has )?ended/;
/** The first pattern that matches the gateway's answer applies. */
const GATEWAY_MESSAGES = [
    [/token has expired/, "This link has expired. Ask for a new one."],
    [/does not grant/, "This link is for another show or another role. Check the show's name, or ask for a new link."],
    [/HTTP 401/, "This link's token is not valid. Check that you copied all of it, or ask for a new link."],
    [SHOW_END_PATTERN, "The show has ended. A later show needs a new link."],
    [/revoked/, "This link has been withdrawn. Ask for a new one."],
    [/session.limit/, "This account is watching on too many devices. Close one, and try again."],
    [/later host/, "A later host has taken over this show. Stop that one before you go live here."],
    [/guests, which is the limit/, "This show already has four guests. Try again when one has left."],
    [/guest cannot have guests|cannot be a guest/, "A guest cannot have guests of their own. Ask for a new link."],
    [/guest_left/, "This guest has left the show."],
    [/has room/, "The video servers are full. Trying again…"],
    [/HTTP 5\d\d/, "The video servers do not answer. Trying again…"],
];
/** Reports whether `error` is the normal end of a show. */
export function isShowEnd(error) {
    return error instanceof StatusError && SHOW_END_PATTERN.test(error.message);
}
export function describeError(error) {
    var _a, _b;
    var _c, _d;
    if (error instanceof UnsupportedBrowserError) {
        return `${error.message.replace(/^t/, "T")}. Open this link in a current Chrome, Edge or Safari.`;
    }
    if (error instanceof StatusError) {
        const reason = (_a = /show.(?:has )?ended; reason: (.*)/.exec(error.message)) === null || _a === void 0 ? void 0 : _a[1];
        if (reason)
            return `The show has ended: ${reason}`;
        return (_c = (_b = GATEWAY_MESSAGES.find(([pattern]) => pattern.test(error.message))) === null || _b === void 0 ? void 0 : _b[1]) !== null && _c !== void 0 ? _c : error.message;
    }
    // `fetch` reports each network failure as one of these.
    if (error instanceof TypeError || error.name === "TimeoutError") {
        return "The server cannot be reached. Check your connection. Trying again…";
    }
    if (error.message.includes("unreachable")) {
        return "The video does not get through. Trying again… If this lasts, try another network.";
    }
    return (_d = CAMERA_MESSAGES[error.name]) !== null && _d !== void 0 ? _d : error.message;
}
