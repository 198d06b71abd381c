// The parts of the API's resources that the console reads. docs/openapi.yaml specifies them.

interface Member {
  asn: number;
  name: string;
  contact: string;
}

interface DestinationSettings {
  capacity_pps: number | null;
  capacity_bps: number | null;
  never_limit_sources: string[];
}

interface LinkPeer {
  asn?: number;
  mac?: string;
  description?: string;
  share?: number;
}

interface LinkEvidence {
  link: string;
  peers?: LinkPeer[];
  covers_whole_port?: boolean;
  direction: 'in' | 'out';
  evidence_grade?: 'digest' | 'sampled' | 'flow';
  match_count: number;
  false_match_bound: number;
}

interface Entry extends LinkEvidence {
  asn: number;
  share: number;
  offered_unknown: boolean;
  offered_pps: number;
  ceiling_pps: number | null;
  verdict: string;
  explanation: string;
  boundary_asn?: number;
  limit_state: string | null;
}

interface PathLink extends LinkEvidence {
  asn: number;
  peer_asn?: number;
  offered_pps: number;
}

interface Lease extends LinkEvidence {
  id: string;
  match: string | null;
  destination: string | null;
  vector?: string;
  source_port?: number;
  destination_port?: number;
  upper_layer_length?: number;
  pattern?: {protocol?: number; tcp_flags?: number; tcp_window?: number};
  classes?: {verified_pps: number; retransmitted_pps: number};
  incident_id: string;
  requester_asn: number;
  placement: string;
  state: string;
  rate_pps: number;
  expires_in_s: number;
  required_match_count: number;
  revocation_id?: number;
  refusal?: string;
  detail?: string;
  rate_bps?: number;
  dropped_packet_count?: number;
  would_drop_packet_count?: number;
  other_affected_links?: string[];
  forgery_proven?: boolean;
}

interface Limit extends Lease {
  asn: number;
  matched_pps: number | null;
  legitimate_loss_fraction: number | null;
  harmful: boolean;
}

interface Redirect extends Lease {
  ineffective: boolean;
  offered_pps: number;
  offered_bps: number;
  capacity_pps: number | null;
  capacity_bps: number | null;
}

interface Proposal {
  asn: number;
  link: string;
  direction: 'in' | 'out';
  match: string;
  rate_pps: number;
  matched_pps: number;
  legitimate_loss_fraction: number;
  explanation: string;
  command: string | null;
}

interface Override {
  asn: number;
  link: string;
  direction: 'in' | 'out';
  mode: string;
  rate_pps: number | null;
  rate_bps?: number;
  requests?: boolean;
}

interface Unreached {
  asn: number;
  reason: string;
  partial: boolean;
  detail?: string;
  gaps?: {link: string; reason: string; lost_fraction: number}[];
}

interface RequestEntry extends LinkEvidence {
  asn: number;
  origin: string;
  match: string;
  peak_pps: number;
  forgery_proven: boolean;
  risk: string | null;
  explanation: string;
  state: string;
  limit: Lease | null;
}

interface Reflection {
  service: string | null;
  port: number;
  source: string;
  explanation: string;
  reflector_count: number;
  entries: RequestEntry[];
  unreached: Unreached[];
}

interface SpoofingLink extends LinkEvidence {
  active: boolean;
  last_unix_s: number;
  incident_count: number;
  sources: string[];
  ports: number[];
  dropped_packet_count: number;
  lease_id: string;
}

interface RatePoint {
  unix_s: number;
  offered_pps: number;
  delivered_pps: number;
  offered_bps: number | null;
  delivered_bps: number | null;
  offered_unknown: boolean;
  delivered_unknown: boolean;
}

interface IncidentSummary {
  id: string;
  merged_ids: string[];
  match: string;
  destination: string;
  vector_pending: boolean;
  state: 'open' | 'closed';
  opened_unix_s: number;
  opened_by: string;
  closed_unix_s: number | null;
  closed_by: string | null;
  flooded: boolean;
  offered_unknown: boolean;
  delivered_unknown: boolean;
  peak_pps: number | null;
  offered_pps: number;
  delivered_pps: number;
  offered_bps: number | null;
  delivered_bps: number | null;
  tolerated_pps: number;
  usual_handshakes_per_s: number | null;
  handshakes_per_s: number | null;
  ingress: Entry[];
  undecided: Entry[];
  overrides: Override[];
  mode: string;
  proposals: Proposal[];
  reflections: Reflection[];
  capacity_fraction: number | null;
  redirect: Redirect | null;
  overload: {cause: string; explanation: string} | null;
  reentries: Entry[];
  boundaries: Entry[];
  limits: Limit[];
  shared?: boolean;
  shared_limits?: (Lease & {asn: number})[];
  unreached: Unreached[];
}

interface Incident extends IncidentSummary, DestinationSettings {
  asn: number;
  minor: Entry[];
  path: PathLink[];
  rate_history: RatePoint[];
  members: Member[];
  volumes: Volumes | null;
  tolerated_automatic: boolean;
  may_close?: boolean;
}

interface Volumes {
  offered_packets: number;
  delivered_packets: number;
  offered_bytes: number;
  delivered_bytes: number;
  measured_s: number;
  lower_bound: boolean;
}

interface Timeline {
  events: {
    unix_s: number;
    event: string;
    text: string;
    actor?: string;
    public?: boolean;
    incident_id?: string;
    destination?: string;
  }[];
  truncated: boolean;
}

interface Session {
  name: string;
  role: 'operator' | 'read_only';
  prefixes: string[] | null;
  signed_in: boolean;
  asn: number;
  unix_s: number;
}

interface SignInOptions {
  oidc: {authorization_url: string | null} | null;
}

interface Peer {
  connected: boolean;
  round_trip_ms?: number;
  clock_offset_ms?: number;
  last_seen_unix_s?: number | null;
  consequence?: string;
  roster_version?: number;
}

interface RosterStatus {
  version: number;
  newest_version: number;
  auto_install: boolean;
  members: {
    asn: number;
    name: string;
    contact: string;
    roster_version: number | null;
    release: string | null;
    unreached_reason?: string;
  }[];
}

interface PrefixList {
  prefixes: {prefix: string; sources: string[]; validated_by: string | null}[];
  next: string | null;
  valid_count: number;
  invalid_count: number;
}

interface Probe extends Peer {
  link: string;
  kind: string;
  recording: boolean;
  errors: string[];
  warnings: string[];
  sealed_through_unix_s: number;
  coverage_fraction: number;
  inbound_pps: number;
  outbound_pps: number;
  inbound_bps: number | null;
  outbound_bps: number | null;
}

interface Enforcer extends Peer {
  name: string;
  data_plane_ready: boolean;
  warnings: string[];
  rule_count: number;
  max_rule_count: number;
}

interface Status {
  asn: number;
  name: string;
  member_name: string;
  version: string;
  unix_s: number;
  roster_version: number;
  member_count: number;
  history: string;
  has_quorum: boolean;
  errors: string[];
  warnings: string[];
  prefixes: string[];
  prefix_settings: (DestinationSettings & {prefix: string})[];
  probes: Probe[];
  enforcers: Enforcer[];
  replicas: (Peer & {name: string})[];
  neighbors: (Peer & Member & {manager: string})[];
}

interface AuditRecord {
  match?: string;
  vector?: string;
  override?: Override;
  unix_s: number;
  actor: string;
  action: string;
  incident_id?: string;
  tolerated_pps?: number;
  tolerated_automatic?: true;
  peak_pps?: number;
  leases?: Lease[];
  text?: string;
  changes?: {name: string; old_value: string | null; new_value: string | null}[];
}

// The console's own types.

type Properties = Record<string, string | number | boolean | ((event: any) => unknown)>;

interface VirtualElement {
  tag: string;
  properties: Properties;
  children: (VirtualElement | string)[];
}

// `false` and null render nothing.
type Content = VirtualElement | string | number | false | null | Content[];

// Renders the data that a page has loaded, again after each change of its controls.
type PageRenderer = () => Content;

type Severity = 'good' | 'warning' | 'critical' | 'neutral';

// An entry with the limits and the override on its link. Those may outlast the entry.
interface Source {
  kind: 'ingress' | 'reentry' | 'boundary' | 'undecided' | 'minor' | 'earlier entry';
  entry: Entry;
  override?: Override;
  limits: Limit[];
}

// What a page needs besides its own resource.
interface PageContext {
  session: Session;
  status: Status | null;  // Null for a scoped token.
  leases: Lease[];
  hasAllLeases: boolean;
  // Reset on navigation.
  controls: {
    filter: string;
    showsAll: boolean;
    showsBitRate: boolean;
    selectedLink: string;
    timeline: {key: string; value: Timeline; time: number} | null;
  };
  refresh: () => Promise<void>;
  render: () => void;  // Without a request.
}
