/** The gateways that the operator has named for the pages. A gateway serves this module with its `regions[].gateways`. */
export const FALLBACK_GATEWAYS: string[] = [];
