/** The form, status line and statistics that both pages share. */
import type { Client, ClientOptions } from "./client.js";
export declare const STATISTICS_INTERVAL_MS = 1000;
export declare const video: HTMLVideoElement;
export declare function readFragment(): URLSearchParams;
export declare function setText(id: string, text: string): void;
/** Sets what the page says while it is connected. */
export declare function setActivity(label: string, notice: string): void;
/** Runs the page, and returns its form, which the `show` and `token` of `parameters` fill. */
export declare function runPage(parameters: URLSearchParams, createClient: (options: ClientOptions, signal: AbortSignal) => Promise<Client<ClientOptions>>): HTMLFormElement;
