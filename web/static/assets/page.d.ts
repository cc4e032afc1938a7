/** The form, status line and statistics that both pages share. */
import type { Client, ClientOptions } from "./client.js";
export declare const video: HTMLVideoElement;
export declare function setText(id: string, text: string): void;
/** Runs the page. The URL's fragment may fill the form: `#show=NAME&token=JWT`. */
export declare function runPage(createClient: (options: ClientOptions) => Promise<Client<ClientOptions>>, startsAtOnce: boolean): void;
