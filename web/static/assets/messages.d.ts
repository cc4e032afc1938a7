/** Turns an error into a cause and a next step for someone who is not a programmer. */
export declare function describeError(error: Error): string;
