/** The part of the admin API (internal/node/admin/openapi.yaml) that the status page uses. */
export interface NodeStatus {
    name: string;
    role: "gateway" | "relay" | "store" | "egress";
    time: string;
    ready: boolean;
    not_ready_reason?: string;
    has_registry: boolean;
    voter?: {
        name: string;
        state: string;
        problem?: string;
        leader?: string;
    };
    viewer_count: number;
    capacity: number;
    origin_only?: boolean;
    join_count: number;
    resume_count: number;
    playback?: Playback;
}
export interface Playback {
    watch_seconds: number;
    freeze_seconds: number;
    delay_seconds: number;
    delay_count: number;
    first_frame_count: number;
    first_frame_buckets: {
        max_seconds: number;
        count: number;
    }[];
}
export interface Show {
    show: string;
    live: boolean;
    origin?: string;
    viewer_count: number;
    feed_count: number;
    bitrate: number;
    guests?: {
        show: string;
    }[];
}
export interface Feed {
    node: string;
    show: string;
    is_origin: boolean;
    is_transit: boolean;
    is_cut_off: boolean;
    parent?: string;
    parent_region?: string;
    viewer_count: number;
}
export interface Overview {
    nodes: NodeStatus[];
    unreachable: {
        node: string;
        message: string;
    }[];
    down?: {
        name: string;
        role: string;
        time: string;
    }[];
    /** The 100 with the most viewers, and the selected one. */
    shows: Show[];
    live_show_count: number;
    feeds: Feed[];
}
export declare class AdminError extends Error {
    readonly status: number;
    constructor(status: number, message: string);
}
/** Keeps the admin token until the tab closes. */
export declare function storeToken(token: string): void;
export declare function hasToken(): boolean;
export declare function fetchAdmin(path: string, method?: string): Promise<Response>;
export declare function callAdmin<Result>(path: string, method?: string): Promise<Result>;
