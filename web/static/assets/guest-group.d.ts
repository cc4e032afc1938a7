/** Plays the guests of a player's show, or the other participants of a publisher's. docs/guests.md describes both. */
import type { Client, ClientOptions } from "./client.js";
import { type LinkUsage } from "./link-allocator.js";
import type { Pass } from "./pass-store.js";
import type { View } from "./viewer.js";
export interface Guest {
    /** The guest's own show. */
    readonly show: string;
    /** The subject of its token. It is user text. */
    readonly subject?: string;
}
/** What a player's guests follow. */
export interface Host {
    view: View;
    /** Resolves once a guest's join no longer delays the host's first frame. */
    waitForStart: () => Promise<unknown>;
    getPass: () => Pass | undefined;
    measureUsage: () => LinkUsage;
    requestReport: () => void;
}
export interface GuestGroupOptions<Member> extends Pick<ClientOptions, "gateway" | "token"> {
    /** Without it, each member plays as early as it can. */
    host?: Host;
    followsSize: boolean;
    onChange?: (members: readonly Member[]) => void;
    onVideoMissing?: (show: string, isMissing: boolean) => void;
    onPlaybackBlocked?: () => void;
}
export declare class GuestGroup<Member extends Guest = Guest> {
    #private;
    private readonly owner;
    private readonly signal;
    private readonly options;
    list: readonly Member[];
    /** The members play with the tokens of `owner`, until `signal` aborts. */
    constructor(owner: Client<ClientOptions>, signal: AbortSignal, options: GuestGroupOptions<Member>);
    setList(list: Member[]): void;
    /** It ignores a show that is not listed, because an app may render later than the list changes. */
    setVideo(show: string, video?: HTMLVideoElement): void;
    notifyNetworkChange(): void;
    /** Call it at each poll of the owner. */
    update(): void;
}
