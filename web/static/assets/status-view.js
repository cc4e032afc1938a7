/** Renders regions, nodes, shows and one show's tree. */
import { createElement, getElement, updateChildren } from "./dom.js";
import { STORE_REPLICA_COUNT, compareNames, countVotes, hasQuorum, hasRegistry, listAlerts, listMissingNodes, } from "./status-alerts.js";
import { renderHistory } from "./status-history.js";
const MAX_ROW_COUNT = 100;
const numberFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });
const formatNumber = (value) => (Number.isNaN(value) ? "–" : numberFormat.format(value < 100 ? value : Math.round(value)));
const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
const markProblem = (text, title = "") => createElement("span", { class: "problem", title }, text);
const countViewers = ({ nodes }) => nodes.reduce((sum, node) => sum + node.viewer_count, 0);
export function renderStatus(regions, selected) {
    var _a;
    const main = document.querySelector("main");
    const overview = (_a = selected.overview) !== null && _a !== void 0 ? _a : { nodes: [], unreachable: [], shows: [], feeds: [], live_show_count: 0 };
    main.hidden = false;
    main.classList.toggle("stale", selected.error !== undefined);
    updateChildren(getElement("regions"), regions.map((region) => createRegionButton(region, region === selected)));
    updateChildren(getElement("totals"), selected.overview ? createTotals(selected, overview) : []);
    const alerts = selected.overview && !selected.error ? listAlerts(overview) : [];
    updateChildren(getElement("alerts"), alerts.map(({ severity, title, text }) => createElement("li", { class: severity }, createElement("strong", {}, title), ` ${text}`)));
    renderHistory(selected.history);
    renderNodes(selected, overview);
    renderShows(selected, overview);
    const feeds = overview.feeds.filter(({ show }) => show === selected.show);
    updateChildren(getElement("tree"), feeds.length > 0 ? createTree(selected, feeds) : []);
}
function createRegionButton({ name, overview, error }, isSelected) {
    const summary = [error ? markProblem("unreachable") : overview ? formatCount(countViewers(overview), "viewer") : "loading"];
    const problemCount = overview && !error ? listMissingNodes(overview).length +
        overview.nodes.filter((node) => !node.ready).length : 0;
    if (problemCount > 0)
        summary.push(", ", markProblem(`${formatCount(problemCount, "node")} not ready`));
    return createElement("button", { value: name, "aria-pressed": String(isSelected) }, name, createElement("small", {}, ...summary));
}
function createTotals(region, overview) {
    const relays = overview.nodes.filter((node) => node.role === "relay");
    const votes = `${countVotes(overview)} of ${STORE_REPLICA_COUNT} voting`;
    return Object.entries({
        Viewers: formatNumber(countViewers(overview)),
        "Joins/s": formatNumber(region.getRate(relays, "join_count")),
        "Resumes/s": formatNumber(region.getRate(relays, "resume_count")),
        "Ready relays": formatNumber(relays.filter((node) => node.ready && !node.origin_only).length),
        "Live shows": formatNumber(overview.live_show_count),
        "Store quorum": hasQuorum(overview) ? `Yes, ${votes}` : markProblem(`Lost, ${votes}`),
        Registry: hasRegistry(overview) ? "Available" : markProblem("No leader"),
    }).map(([label, value]) => createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)));
}
/** Shows the first rows whose first two cells contain the text of the input `filterID`. */
function renderTable(id, filterID, headings, rows) {
    const filter = getElement(filterID).value.trim().toLowerCase();
    const matchesFilter = (cell) => (typeof cell === "string" ? cell : cell.textContent).toLowerCase().includes(filter);
    const matches = rows.filter((cells) => cells.slice(0, 2).some(matchesFilter));
    const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
    const omittedCount = matches.length - MAX_ROW_COUNT;
    updateChildren(getElement(id), [
        createElement("caption", {}, matches.length === 0 ? "None" : omittedCount > 0 ? `${formatNumber(omittedCount)} more: use the filter` : ""),
        createElement("thead", {}, createRow("th", headings)),
        createElement("tbody", {}, ...matches.slice(0, MAX_ROW_COUNT).map((cells) => createRow("td", cells))),
    ]);
}
function describeState({ ready, not_ready_reason: reason, voter }) {
    if (!ready)
        return markProblem(reason);
    if (!voter)
        return "ready";
    const text = `registry ${voter.state.replace("_", " ")}`;
    const isVoting = voter.state === "leader" || voter.state === "follower";
    return createElement("span", {}, "ready ", createElement("small", {}, isVoting ? text : markProblem(text, voter.problem)));
}
function renderNodes(region, { nodes, unreachable, down = [] }) {
    const createLoadCells = (node) => [
        createElement("span", { class: node.viewer_count >= node.capacity ? "problem" : "" }, formatNumber(node.viewer_count), createElement("small", {}, ` of ${formatNumber(node.capacity)}`)),
        formatNumber(region.getRate([node], "join_count")),
        formatNumber(region.getRate([node], "resume_count")),
    ];
    const getLoad = (node) => (node.role === "relay" ? node.viewer_count / node.capacity : -1);
    const sorted = [...nodes].sort((a, b) => Number(a.ready) - Number(b.ready) || getLoad(b) - getLoad(a) || compareNames(a.name, b.name));
    renderTable("nodes", "node-filter", ["Name", "State", "Viewers", "Joins/s", "Resumes/s"], [
        ...down.map(({ name, time }) => [name, markProblem(`down since ${new Date(time).toLocaleTimeString()}`)]),
        ...unreachable.map(({ node, message }) => [node, markProblem("no answer", message)]),
        ...sorted.map((node) => [node.name, describeState(node), ...(node.role === "relay" ? createLoadCells(node) : [])]),
    ]);
}
function formatGuests({ guests }) {
    return guests ? `, with ${guests.map(({ show }) => show).join(", ")}` : "";
}
function renderShows(region, { shows }) {
    const selectedShow = region.show;
    renderTable("shows", "show-filter", ["Name", "Origin", "Viewers", "Feeds", "Mbit/s"], shows.map((show) => [
        createElement("button", { value: show.show, "aria-pressed": String(show.show === selectedShow) }, show.show),
        show.live ? show.origin + formatGuests(show) : markProblem("no host"),
        ...[show.viewer_count, show.feed_count, show.bitrate / 1e6].map(formatNumber),
    ]));
}
function createTree(region, feeds) {
    const remaining = new Set(feeds.sort((a, b) => compareNames(a.node, b.node)));
    const isChildOf = (child, parent) => child.parent === parent.node && child.parent_region === region.name && !parent.is_transit;
    const createBranch = (feed, source = "") => {
        remaining.delete(feed);
        const children = [...remaining].filter((child) => isChildOf(child, feed));
        const details = [source, feed.is_transit ? "transit" : "", formatNumber(feed.viewer_count)].filter(Boolean).join(" · ");
        const item = createElement("li", {}, createElement("span", {}, `${feed.node} · `, createElement("small", {}, details), feed.is_cut_off ? markProblem("cut off") : ""));
        if (children.length > 0)
            item.append(createElement("ul", {}, ...children.map((child) => createBranch(child))));
        return item;
    };
    const list = createElement("ul", { class: "panel" });
    // Relays answer at different times, so their parents can form a cycle, which has no root.
    for (const feed of [...feeds.filter((child) => !feeds.some((parent) => isChildOf(child, parent))), ...feeds]) {
        if (remaining.has(feed))
            list.append(createBranch(feed, feed.is_origin ? "origin" : feed.parent ? `from ${feed.parent} in ${feed.parent_region}` : "no parent"));
    }
    return [createElement("h2", {}, `Tree of ${region.show} `, createElement("small", {}, "Relays and their viewers")), list];
}
