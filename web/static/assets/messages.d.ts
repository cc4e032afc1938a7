/** Turns an error into a cause and a next step for someone who is not a programmer. */
/** Reports whether `error` is the normal end of a show. */
export declare function isShowEnd(error: Error): boolean;
export declare function describeError(error: Error): string;
