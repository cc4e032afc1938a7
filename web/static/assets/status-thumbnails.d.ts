/** Shows pictures of a few live shows. Each costs an egress server one decode for each refresh. */
import { type Overview } from "./status-api.js";
/** `getLocal` returns the overview of the page's own region, whose egress servers answer, and `getSelected` that of the shows. */
export declare function refreshThumbnails(getLocal: () => Overview | undefined, getSelected: () => Overview | undefined): Promise<void>;
