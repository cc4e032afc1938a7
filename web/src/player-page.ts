import { runPage, setText, video } from "./page.js";
import { Player } from "./player.js";

const onFirstFrame = (elapsedMs: number) => setText("first-frame", `${Math.round(elapsedMs)} ms`);

runPage(async (options) => new Player({ ...options, video, onFirstFrame }), true);
