/** Shows guests on the gateway's pages. An app draws its own from `onGuestsChange` or `onParticipantsChange`. */
import type { Guest } from "./guest-group.js";
export declare class GuestTiles {
    #private;
    private readonly list;
    private readonly setVideo;
    constructor(list: HTMLElement, setVideo: (show: string, video: HTMLVideoElement) => void);
    /** It moves no tile, because that would pause its element. */
    setGuests(guests: readonly (Guest & {
        isHost?: boolean;
    })[]): void;
    setVideoMissing(show: string, isMissing: boolean): void;
}
