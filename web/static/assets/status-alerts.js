/** Says what is down, what that means for viewers, and what to do. */
export const STORE_REPLICA_COUNT = 3;
const MAX_NAME_COUNT = 5;
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;
export const countVotes = ({ nodes }) => nodes.filter((node) => node.role === "store" && node.ready).length;
export const hasQuorum = (overview) => countVotes(overview) > STORE_REPLICA_COUNT / 2;
export const hasRegistry = ({ nodes }) => nodes.some((node) => node.has_registry);
export const listMissingNodes = ({ down = [], unreachable }) => [...new Set([...down.map(({ name }) => name), ...unreachable.map(({ node }) => node)])].sort(compareNames);
/** Returns the alerts, the most severe first. */
export function listAlerts(overview) {
    const relays = overview.nodes.filter((node) => node.role === "relay" && !node.origin_only);
    const readyRelays = relays.filter((node) => node.ready);
    const canPlay = readyRelays.length > 0;
    const hasFreeSlot = readyRelays.some((node) => node.viewer_count < node.capacity);
    const gateways = overview.nodes.filter((node) => node.role === "gateway");
    const hasGateway = gateways.some((node) => node.ready);
    const isDown = (role) => { var _a; return (_a = overview.down) === null || _a === void 0 ? void 0 : _a.some((node) => node.role === role); };
    const alerts = [];
    const addAlert = (severity, title, ...sentences) => alerts.push({ severity, title, text: sentences.filter(Boolean).join(" ") });
    if (!canPlay) {
        addAlert("outage", relays.length === 0 ? "Outage: no relay serves viewers." : "Outage: no relay is ready.", "Viewers get video only if another region takes them. Start the relays, or see their states below.");
    }
    else if (!hasFreeSlot) {
        addAlert("degraded", "All relays are full.", "New viewers cannot join in this region. Add relays.");
    }
    if (!hasGateway && (gateways.length > 0 || isDown("gateway"))) {
        addAlert("degraded", gateways.length === 0 ? "No gateway is running." : "No gateway is ready.", canPlay && "Running video continues, and apps can join.", "New browser viewers and hosts cannot connect in this region.", gateways.length === 0 ? "Start a gateway." : "Start a gateway, or see their states below.");
    }
    if (!hasQuorum(overview)) {
        addAlert("degraded", "The store has no quorum.", canPlay && "Video still plays, but a viewer who changes relay needs a full handshake.", "You cannot revoke tokens or end shows here. Start the stopped stores.");
    }
    if (!hasRegistry(overview)) {
        addAlert("degraded", "The registry has no leader that this region reaches.", canPlay && "Video still plays, and hosts can start.", "You cannot post cues, and webhooks wait. Run “liverelay shows status” on a store.");
    }
    const names = listMissingNodes(overview);
    if (names.length > 0) {
        const list = names.slice(0, MAX_NAME_COUNT).join(", ") + (names.length > MAX_NAME_COUNT ? ", …" : "");
        addAlert("minor", `${names.length} node${names.length === 1 ? "" : "s"} down: ${list}.`, hasFreeSlot && isDown("relay") && "A lost relay's viewers and hosts move to the others, after a short freeze.", hasGateway && isDown("gateway") && "The other gateways take new viewers.", countVotes(overview) === STORE_REPLICA_COUNT - 1 && "Viewers do not notice one lost store.", "Check the processes and their network.");
    }
    return alerts;
}
