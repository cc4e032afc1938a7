/** Gets session tokens from the app. */
export type TokenOption = string | (() => string | Promise<string>);
export declare class TokenSource {
    #private;
    private readonly options;
    constructor(options: {
        token: TokenOption;
    });
    /** Rejects with an error that is not final if the `token` function times out, or returns other text than a token. */
    getToken(): Promise<string>;
}
