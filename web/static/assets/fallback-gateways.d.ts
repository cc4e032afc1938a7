/** The gateways that the operator has named for the pages. A gateway serves this module with its `regions[].gateways`. */
export declare const FALLBACK_GATEWAYS: string[];
