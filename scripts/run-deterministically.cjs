// Usage: node run-deterministically.cjs WASM_EXEC_JS BINARY SEED ARGUMENT...
//
// Runs a Go binary for js/wasm, which has one thread and no preemption. Its only other inputs are random bytes and
// clocks. Here SEED determines both, and so the order of maps, goroutines, `select` cases and garbage collections.
const { createHash } = require("node:crypto");
const { readFileSync } = require("node:fs");

const [runtimePath, binaryPath, seed, ...programArguments] = process.argv.slice(2);
const CLOCK_STEP_MS = 0.001;
let clockReadCount = 0;
let randomReadCount = 0;

const replaceGlobal = (name, value) => Object.defineProperty(globalThis, name, { value });
replaceGlobal("performance", { now: () => ++clockReadCount * CLOCK_STEP_MS });
replaceGlobal("crypto", {
  getRandomValues(bytes) {
    bytes.set(createHash("shake128", { outputLength: bytes.length }).update(`${seed}/${randomReadCount++}`).digest());
  },
});
Date.now = Date.prototype.getTime = () => Date.UTC(2020, 0) + Math.floor(performance.now());

require(runtimePath);
// A write completes as soon as all goroutines have blocked, however fast the output is read.
globalThis.fs.write = (_descriptor, bytes, _offset, length, _position, callback) => {
  process.stdout.write(bytes);
  queueMicrotask(() => callback(null, length));
};
const go = new Go();
go.argv = ["test", ...programArguments];
go.exit = (exitCode) => process.stdout.write("", () => process.exit(exitCode));
process.exitCode = 1; // A deadlock ends the process without a call of go.exit.
WebAssembly.instantiate(readFileSync(binaryPath), go.importObject).then(({ instance }) => go.run(instance));
