/** Sends a request to the best of the app's gateways that works. journal/gateway-failover.md has the reasons. */
export declare const REGION_HEADER = "Liverelay-Region";
export declare class Gateway {
    readonly baseUrl: string;
    /** Known once it has answered a probe, which `GatewayList.startProbes` sends. */
    region?: string;
    constructor(baseUrl: string);
    buildUrl(path: string): URL;
    /** Sends no token, and so needs no CORS preflight. It rejects unless the gateway answers. */
    sendProbe(): Promise<void>;
}
export declare class GatewayList {
    #private;
    constructor(urls: string | string[]);
    get preferred(): Gateway;
    get hasProbeAnswer(): boolean;
    /** Lets the next request skip the dead gateways at once. */
    startProbes(): void;
    /** Drops what the probes have found, because the fault is over or the network has changed. */
    discardProbes(): void;
    /** Reports whether recent probes have reached another gateway, and not `gateway`. */
    isLost(gateway: Gateway): boolean;
    /** Tries the region of `gateway` last, because its relays do not work. */
    avoidRegion(gateway: Gateway): void;
    /** Resolves to a gateway of `region` that answers, or to the only one. */
    findGateway(region: string): Promise<Gateway>;
    /**
     * Calls `request` for the preferred gateway, and for the next whenever the one before has failed or is late. It settles
     * with the first success or final refusal, or when all have failed. `discard` gets each later success.
     */
    send<Result>(request: (gateway: Gateway) => Promise<Result>, discard?: (result: Result) => void): Promise<Result>;
}
