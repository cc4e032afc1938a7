/** Renders regions, nodes, shows and one show's tree. */
import type { Region } from "./status-region.js";
export declare function renderStatus(regions: Region[], selected: Region): void;
