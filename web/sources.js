// Joins an incident's entries with their limits and overrides.
import {formatConstant} from './format.js';
import {getLeaseSeverity, isInForce} from './lease_controls.js';

const UNTRACED_ENTRY = {
  share: 0, offered_pps: 0, ceiling_pps: null, match_count: 0, false_match_bound: 1, verdict: '',
  explanation: '', offered_unknown: true,
};

/** @param {Entry | Limit | Override} item */
export function getLinkKey(item) {
  return `${item.asn} ${item.link} ${item.direction}`;
}

/**
 * @param {IncidentSummary & {minor?: Entry[]}} incident
 * @returns {Source[]} Sorted by decreasing share.
 */
export function listSources(incident) {
  /** @type {[Source['kind'], Entry[]][]} */
  const groups = [
    ['minor', incident.minor || []],
    ['undecided', incident.undecided],
    ['boundary', incident.boundaries],
    ['reentry', incident.reentries],
    ['ingress', incident.ingress],
  ];
  /** @type {Source[]} */
  const sources = groups.flatMap(([kind, entries]) =>
    entries.map((entry) => ({kind, entry, limits: []})));
  const sourcesByLink = new Map(sources.map((source) => [getLinkKey(source.entry), source]));
  /** @type {(item: Limit | Override) => Source} */
  const getSource = (item) => {
    let source = sourcesByLink.get(getLinkKey(item));
    if (!source) {
      const {asn, link, direction} = item;
      const entry = {...UNTRACED_ENTRY, asn, link, direction};
      source = {kind: 'earlier entry', entry, limits: []};
      sources.push(source);
      sourcesByLink.set(getLinkKey(item), source);
    }
    return source;
  };
  for (const limit of incident.limits) getSource(limit).limits.push(limit);
  for (const override of incident.overrides) getSource(override).override = override;
  return sources.sort((left, right) => right.entry.share - left.entry.share);
}

/**
 * Returns the significant bits of an IPv4 or IPv6 prefix as binary digits.
 * @param {string} prefix
 */
function formatPrefixBits(prefix) {
  const [address, length] = prefix.split('/');
  /** @type {(group: string) => string} */
  const formatGroup = (group) => (group.includes('.') ?
    group.split('.').map((octet) => Number(octet).toString(2).padStart(8, '0')).join('') :
    parseInt(group, 16).toString(2).padStart(16, '0'));
  const [head, tail = ''] = address.split('::').map((part) =>
    part.split(':').filter(Boolean).map(formatGroup).join(''));
  return (head.padEnd(128 - tail.length, '0') + tail).slice(0, Number(length));
}

/** @param {Limit} limit */
function listHeaderValues(limit) {
  const pattern = limit.pattern || {};
  return [limit.source_port, limit.destination_port, limit.upper_layer_length, pattern.protocol,
    pattern.tcp_flags, pattern.tcp_window];
}

/**
 * True if `limit` lacks a header value of `rule`.
 * @param {Limit} rule
 * @param {Limit} limit
 */
function hasFurtherCondition(rule, limit) {
  const values = listHeaderValues(limit);
  return listHeaderValues(rule).some((value, index) =>
    value !== undefined && value !== values[index]);
}

/**
 * True if `rule` has a condition that `limit` lacks, and their counts show different floods.
 * @param {Limit} rule
 * @param {Limit} limit
 */
function hasConflictingRate(rule, limit) {
  const maxRatio = 1.25;
  const rulePps = rule.matched_pps || 0;
  const limitPps = limit.matched_pps || 0;
  return limitPps > 0 && hasFurtherCondition(rule, limit) &&
    (limitPps > maxRatio * rulePps ||
      (rulePps > maxRatio * limitPps && rule.destination === limit.destination));
}

/**
 * Two signatures of one flood may have different fields, but no conflicting values or rates.
 * @param {Limit} rule
 * @param {Limit} limit
 */
function coversLimit(rule, limit) {
  const values = listHeaderValues(limit);
  return rule.vector === limit.vector && rule.destination !== null && limit.destination !== null &&
    listHeaderValues(rule).every((value, index) =>
      value === undefined || values[index] === undefined || value === values[index]) &&
    !hasConflictingRate(rule, limit) &&
    formatPrefixBits(limit.destination).startsWith(formatPrefixBits(rule.destination));
}

/**
 * True if the rules for parts of the limit's destination match all of its traffic.
 * @param {Limit[]} rules
 * @param {Limit} limit
 */
function isCoveredByParts(rules, limit) {
  const minMatchedFraction = 0.9; // The counts are not simultaneous.
  if (!limit.matched_pps || limit.destination === null) return false;
  const prefixBits = formatPrefixBits(limit.destination);
  /** @type {Map<string, number>} */
  const partRates = new Map();
  for (const rule of rules) {
    const part = rule.destination;
    if (part !== null && part !== limit.destination && rule.vector === limit.vector &&
      formatPrefixBits(part).startsWith(prefixBits) && !hasFurtherCondition(limit, rule)) {
      partRates.set(part, Math.max(partRates.get(part) || 0, rule.matched_pps || 0));
    }
  }
  const totalPps = [...partRates.values()].reduce((sum, pps) => sum + pps, 0);
  return totalPps >= minMatchedFraction * limit.matched_pps;
}

/**
 * Returns a limit that was ordered for traffic which has no rule on the link.
 * @param {Source} source
 */
function findMissingLimit(source) {
  const rules = source.limits.filter(isInForce);
  return source.limits.find((limit) =>
    !isInForce(limit) && !isCoveredByParts(rules, limit) &&
    !rules.some((rule) => coversLimit(rule, limit)));
}

/** @param {Source} source */
export function isLimited(source) {
  return source.limits.length > 0 && !findMissingLimit(source);
}

/** @param {Source[]} sources */
export function countUnlimitedEntries(sources) {
  return sources.filter((source) => source.kind === 'ingress' && !isLimited(source)).length;
}

/** @param {Source[]} sources */
export function sumShares(sources) {
  return sources.reduce((sum, source) => sum + source.entry.share, 0);
}

/**
 * @param {Source} source
 * @returns {{severity: Severity, text: string}}
 */
export function describeSourceState(source) {
  const limit = findMissingLimit(source) || source.limits.find(isInForce);
  if (limit) {
    const text = limit.state === 'active' ? 'limited' : formatConstant(limit.state);
    return {severity: getLeaseSeverity(limit), text};
  }
  if (source.kind === 'ingress') return {severity: 'critical', text: 'not limited'};
  if (source.kind === 'boundary' || source.kind === 'undecided') {
    return {severity: 'warning', text: source.kind};
  }
  return {severity: 'neutral', text: 'not limited'};
}
