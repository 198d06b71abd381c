// Joins an incident's entries with their limits and overrides.
import {formatConstant} from './format.js';
import {getLeaseSeverity, isInForce} from './lease_controls.js';

const UNTRACED_ENTRY = {
  share: 0, offered_pps: 0, ceiling_pps: null, match_count: 0, false_match_bound: 1, verdict: '',
  explanation: '', offered_unknown: true, limit_state: null,
};

/** @param {{asn: number, link: string, direction: string}} item */
export function getLinkKey(item) {
  return `${item.asn} ${item.link} ${item.direction}`;
}

/**
 * The link to a scrubber is no entry.
 * @param {IncidentSummary} incident
 * @param {Override} override
 */
export function isRedirectOverride({redirect}, {asn, link, direction}) {
  return !!redirect && asn === redirect.requester_asn && link === redirect.link &&
    direction === redirect.direction;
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
  for (const override of incident.overrides) {
    // A closed incident has no redirect by which to recognize that link.
    const mayBeRedirect = incident.state !== 'open' && override.direction === 'out' &&
      !sourcesByLink.has(getLinkKey(override));
    if (!override.requests && !mayBeRedirect && !isRedirectOverride(incident, override)) {
      getSource(override).override = override;
    }
  }
  return sources.sort((left, right) => right.entry.share - left.entry.share);
}

/** @param {Source} source */
export function isLimited({kind, entry, limits}) {
  if (kind === 'earlier entry') return limits.some(isInForce);
  return entry.limit_state === 'limited' || entry.limit_state === 'scrubbed';
}

/** @param {Source[]} sources */
export function countUnlimitedEntries(sources) {
  return sources.filter(({kind, entry}) =>
    kind !== 'boundary' && ['unlimited', 'ineffective'].includes(entry.limit_state || '')).length;
}

/**
 * @param {IncidentSummary} incident
 * @returns {Limit[]} The limits on the forged requests of its reflections.
 */
export function listRequestLimits({reflections}) {
  return reflections.flatMap(({entries}) => entries).flatMap(({asn, limit}) => limit === null ? [] :
    [{...limit, asn, matched_pps: null, legitimate_loss_fraction: null, harmful: false}]);
}

/**
 * An entry of a reflection's replies needs no rule once a limit on the requests has ended them.
 * @param {IncidentSummary} incident
 * @param {Source[]} sources
 */
export function sumLimitedShares(incident, sources) {
  const hasRequestLimit = listRequestLimits(incident).some(isInForce);
  return sumShares(sources.filter((source) => isLimited(source) ||
    (hasRequestLimit && source.kind === 'ingress' && source.entry.limit_state === 'no_flood')));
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
  if (source.entry.limit_state === 'passed') return {severity: 'warning', text: 'below its limit'};
  if (source.entry.limit_state === 'scrubbed') return {severity: 'good', text: 'scrubbed'};
  if (source.entry.limit_state === 'ineffective') {
    return {severity: 'critical', text: 'rule has no effect'};
  }
  const limit = source.limits.find((each) => isInForce(each) === isLimited(source));
  if (limit) {
    const text = limit.state === 'active' ? 'limited' : formatConstant(limit.state);
    return {severity: getLeaseSeverity(limit), text};
  }
  if (isLimited(source)) return {severity: 'good', text: 'limited'};
  if (source.kind === 'ingress') {
    return source.entry.limit_state === 'no_flood' ?
      {severity: 'neutral', text: 'flood has ended'} : {severity: 'critical', text: 'not limited'};
  }
  if (source.kind === 'boundary' || source.kind === 'undecided') {
    return {severity: 'warning', text: source.kind};
  }
  return {severity: 'neutral', text: 'not limited'};
}
