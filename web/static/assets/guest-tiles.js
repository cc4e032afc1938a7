/** Shows guests on the gateway's pages. An app draws its own from `onGuestsChange` or `onParticipantsChange`. */
var __classPrivateFieldGet = (this && this.__classPrivateFieldGet) || function (receiver, state, kind, f) {
    if (kind === "a" && !f) throw new TypeError("Private accessor was defined without a getter");
    if (typeof state === "function" ? receiver !== state || !f : !state.has(receiver)) throw new TypeError("Cannot read private member from an object whose class did not declare it");
    return kind === "m" ? f : kind === "a" ? f.call(receiver) : f ? f.value : state.get(receiver);
};
var _GuestTiles_instances, _GuestTiles_tiles, _GuestTiles_addTile;
import { createElement } from "./dom.js";
export class GuestTiles {
    constructor(list, setVideo) {
        _GuestTiles_instances.add(this);
        this.list = list;
        this.setVideo = setVideo;
        _GuestTiles_tiles.set(this, new Map());
    }
    /** It moves no tile, because that would pause its element. */
    setGuests(guests) {
        var _a;
        for (const [show, tile] of __classPrivateFieldGet(this, _GuestTiles_tiles, "f")) {
            if (guests.some((guest) => guest.show === show))
                continue;
            tile.remove();
            __classPrivateFieldGet(this, _GuestTiles_tiles, "f").delete(show);
        }
        for (const { show, subject, isHost } of guests) {
            const tile = (_a = __classPrivateFieldGet(this, _GuestTiles_tiles, "f").get(show)) !== null && _a !== void 0 ? _a : __classPrivateFieldGet(this, _GuestTiles_instances, "m", _GuestTiles_addTile).call(this, show);
            tile.querySelector("bdi").textContent = isHost ? "Host" : subject || show;
        }
    }
    setVideoMissing(show, isMissing) {
        var _a;
        (_a = __classPrivateFieldGet(this, _GuestTiles_tiles, "f").get(show)) === null || _a === void 0 ? void 0 : _a.classList.toggle("sound-only", isMissing);
    }
}
_GuestTiles_tiles = new WeakMap(), _GuestTiles_instances = new WeakSet(), _GuestTiles_addTile = function _GuestTiles_addTile(show) {
    const video = document.createElement("video");
    const tile = createElement("li", {}, video, createElement("small", {}, "No picture"), createElement("bdi", {}));
    __classPrivateFieldGet(this, _GuestTiles_tiles, "f").set(show, tile);
    this.list.append(tile);
    this.setVideo(show, video);
    return tile;
};
