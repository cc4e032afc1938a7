/** The demo video and the process buttons, whose endpoints only `liverelay dev` serves. */
/** Does nothing on a node's admin listener. `findOrigin` returns the name of a show's origin relay. */
export declare function startDevPanel(findOrigin: (show: string) => string | undefined, onError: (error: Error) => void): Promise<void>;
