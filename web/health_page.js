// This manager's probes, enforcers, replicas and neighbors.
import {
  renderBadge, renderCard, renderFraction, renderNote, renderPageHeader, renderTable, renderTile,
} from './components.js';
import {h} from './dom.js';
import {
  formatBitRate, formatCapacity, formatCount, formatRate, formatTime, MemberDirectory,
} from './format.js';

// Two clocks that are each within the allowed 2 s differ by at most this much.
const MAX_CLOCK_OFFSET_MS = 4000;

// The manager describes the consequence of a disconnection itself.
/** @type {Record<string, string>} */
const CONSEQUENCES = {
  'not recording': 'Traces answer "unknown" for the link.',
  'data plane down': 'New limits on its links stay pending.',
};

/**
 * @typedef {Peer & {recording?: boolean, data_plane_ready?: boolean, errors?: string[],
 *     warnings?: string[]}} MonitoredNode
 */

/** @param {MonitoredNode} node */
function listWarnings({errors = [], warnings = []}) {
  return [...errors, ...warnings];
}

/**
 * Returns '' for a healthy node.
 * @param {MonitoredNode} node
 */
function getProblem(node) {
  if (!node.connected) return 'disconnected';
  if (node.recording === false) return 'not recording';
  if (node.data_plane_ready === false) return 'data plane down';
  return listWarnings(node).length > 0 ? 'degraded' : '';
}

/** @param {Status} status */
export function countUnhealthyNodes(status) {
  return [...status.probes, ...status.enforcers, ...status.replicas, ...status.neighbors]
    .filter(getProblem).length;
}

/** @param {MonitoredNode} node */
function renderState(node) {
  if (!getProblem(node)) return renderBadge('good', 'healthy');
  const time = node.last_seen_unix_s;
  return [
    renderBadge('critical', getProblem(node)),
    !node.connected &&
      renderNote(time ? `since ${formatTime(time)}` : 'since this manager started'),
    renderNote(node.consequence || CONSEQUENCES[getProblem(node)] || ''),
    node.connected && listWarnings(node).map((text) => renderNote(text)),
  ];
}

/** @param {Peer} peer */
function renderClockOffset(peer) {
  if (!peer.connected) return '–';
  const offset = Math.round(Number(peer.clock_offset_ms));
  const text = `${offset > 0 ? '+' : ''}${offset} ms`;
  return Math.abs(offset) > MAX_CLOCK_OFFSET_MS ? renderBadge('warning', text) : text;
}

/**
 * @template {MonitoredNode} T
 * @param {T[]} nodes
 */
function sortUnhealthyFirst(nodes) {
  return [...nodes.filter(getProblem), ...nodes.filter((node) => !getProblem(node))];
}

/**
 * @param {string} title
 * @param {MonitoredNode[]} nodes
 */
function renderHealthTile(title, nodes) {
  const healthyCount = nodes.length - nodes.filter(getProblem).length;
  return renderTile(title, healthyCount < nodes.length ? 'critical' : 'neutral',
    `${healthyCount} of ${nodes.length}`, 'healthy');
}

/**
 * @param {Probe} probe
 * @param {'inbound' | 'outbound'} direction
 */
function renderLinkRate(probe, direction) {
  if (!probe.connected) return formatRate(null);
  const bps = probe[`${direction}_bps`];
  return [formatRate(probe[`${direction}_pps`]), bps !== null && renderNote(formatBitRate(bps))];
}

/** @param {Status} status */
function renderProbes(status) {
  return renderTable(sortUnhealthyFirst(status.probes), (probe) => probe.link, {
    'Link': (probe) => h('b', {}, probe.link),
    'Kind': (probe) => probe.kind,
    'State': renderState,
    'Coverage, last 60 s': (probe) =>
      (probe.connected ? renderFraction(probe.coverage_fraction) : '–'),
    'Clock skew': renderClockOffset,
    'Sealed': ({sealed_through_unix_s: time}) =>
      (time > 0 ? `${Math.max(0, status.unix_s - time).toFixed(1)} s ago` : '–'),
    'In': (probe) => renderLinkRate(probe, 'inbound'),
    'Out': (probe) => renderLinkRate(probe, 'outbound'),
  }, 'No probes are configured.');
}

/** @param {Status} status */
function renderManagers(status) {
  const members = new MemberDirectory(status.neighbors);
  const managers = [
    ...status.replicas.map((peer) =>
      ({...peer, label: 'Replica', manager: peer.name, contact: ''})),
    ...status.neighbors.map((peer) => ({...peer, label: members.getLabel(peer.asn)})),
  ];
  return renderTable(sortUnhealthyFirst(managers), (peer) => `${peer.label} ${peer.manager}`, {
    'Member': (peer) => [h('b', {}, peer.label), renderNote(peer.contact)],
    'Manager': (peer) => peer.manager,
    'State': renderState,
    'Roster': (peer) => String(peer.roster_version || '–'),
    'Round trip': (peer) => (peer.connected ? `${Number(peer.round_trip_ms).toFixed(1)} ms` : '–'),
    'Clock skew': renderClockOffset,
  }, 'No replicas or neighbors.');
}

/**
 * @param {PageContext & {status: Status}} context
 * @returns {Content}
 */
export function renderHealthPage({status}) {
  return [
    renderPageHeader('Health', `Bifrost ${status.version}; roster version ` +
      `${status.roster_version} with ${formatCount(status.member_count, 'member')}.`),
    status.warnings.map((text) => h('p.banner.warning', {'data-key': 'warning'}, text)),
    h('div.tiles', {},
      renderHealthTile('Probes', status.probes), renderHealthTile('Enforcers', status.enforcers),
      renderHealthTile('Other replicas', status.replicas),
      renderHealthTile("Neighbors' managers", status.neighbors)),
    renderCard('Probe details', renderProbes(status)),
    renderCard('Enforcer details', renderTable(status.enforcers, ({name}) => name, {
      'Name': (enforcer) => h('b', {}, enforcer.name),
      'State': (enforcer) => renderState(enforcer),
      'Rules': (enforcer) =>
        (enforcer.connected ? `${enforcer.rule_count} of ${enforcer.max_rule_count}` : '–'),
    }, 'No enforcers are configured.')),
    renderCard('Other managers', renderManagers(status)),
    renderCard('Prefix settings', renderTable(status.prefix_settings, ({prefix}) => prefix, {
      'Prefix': ({prefix}) => h('b', {}, prefix),
      'Capacity': (settings) => formatCapacity(settings) || '–',
      'Never limited': (settings) => settings.never_limit_sources.join(', ') || '–',
    }, "The manager's configuration has no [[prefixes]].")),
  ];
}
