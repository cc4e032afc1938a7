/** The part of the admin API (internal/node/admin/openapi.yaml) that the status page uses. */

import { fetchWithTimeout } from "./compatibility.js";

const REQUEST_TIMEOUT_MS = 20_000;

export interface NodeStatus {
  name: string;
  role: "gateway" | "relay" | "store" | "egress";
  time: string;
  ready: boolean;
  not_ready_reason?: string;
  has_registry: boolean;
  voter?: { name: string; state: string; problem?: string; leader?: string };
  viewer_count: number;
  capacity: number;
  origin_only?: boolean;
  join_count: number;
  resume_count: number;
  playback?: Playback;
}

export interface Playback {
  watch_seconds: number;
  freeze_seconds: number;
  delay_seconds: number;
  delay_count: number;
  first_frame_count: number;
  first_frame_buckets: { max_seconds: number; count: number }[];
}

export interface Show {
  show: string;
  live: boolean;
  origin?: string;
  viewer_count: number;
  feed_count: number;
  bitrate: number;
  guests?: { show: string }[];
}

export interface Feed {
  node: string;
  show: string;
  is_origin: boolean;
  is_transit: boolean;
  is_cut_off: boolean;
  parent?: string;
  parent_region?: string;
  viewer_count: number;
}

export interface Overview {
  nodes: NodeStatus[];
  unreachable: { node: string; message: string }[];
  down?: { name: string; role: string; time: string }[];
  /** The 100 with the most viewers, and the selected one. */
  shows: Show[];
  live_show_count: number;
  feeds: Feed[];
}

export class AdminError extends Error {
  constructor(readonly status: number, message: string) {
    super(message);
  }
}

/** Keeps the admin token until the tab closes. */
export function storeToken(token: string): void {
  sessionStorage.setItem("admin-token", token.trim());
}

export function hasToken(): boolean {
  return Boolean(sessionStorage.getItem("admin-token"));
}

export async function fetchAdmin(path: string, method = "GET"): Promise<Response> {
  const token = sessionStorage.getItem("admin-token") ?? "";
  if (/[^ -~]/.test(token)) throw new AdminError(401, "the admin token must be printable ASCII");
  return fetchWithTimeout(`../v1/${path}`, { method, headers: { Authorization: `Bearer ${token}` } }, REQUEST_TIMEOUT_MS);
}

export async function callAdmin<Result>(path: string, method = "GET"): Promise<Result> {
  const response = await fetchAdmin(path, method);
  const body = response.headers.get("Content-Type") === "application/json" ? await response.json() : undefined;
  if (!response.ok) throw new AdminError(response.status, body?.message ?? `status ${response.status}`);
  return body;
}
