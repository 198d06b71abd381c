// Converts API values to display text.

const MAX_LISTED_PEER_COUNT = 3;

/** @param {number | null} pps */
export function formatRate(pps) {
  if (pps === null) return '–';
  if (pps >= 1e6) return `${(pps / 1e6).toFixed(1)} Mpps`;
  if (pps >= 1e3) return `${(pps / 1e3).toFixed(1)} kpps`;
  return `${pps.toFixed(pps > 0 && pps < 10 ? 1 : 0)} pps`;
}

/** @param {number} bps */
export function formatBitRate(bps) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(bps, 1)) / 3));
  const unit = ['', 'k', 'M', 'G', 'T'][exponent];
  return `${(bps / 1000 ** exponent).toFixed(exponent > 0 ? 1 : 0)} ${unit}bit/s`;
}

/** @param {number} count */
export function formatByteCount(count) {
  const exponent = Math.min(5, Math.floor(Math.log10(Math.max(count, 1)) / 3));
  return `${(count / 1000 ** exponent).toFixed(exponent > 0 ? 1 : 0)} ` +
    `${['', 'k', 'M', 'G', 'T', 'P'][exponent]}B`;
}

/**
 * @param {number | null} pps
 * @param {number | null} [bps]
 */
function formatRates(pps, bps) {
  return [pps && formatRate(pps), bps && formatBitRate(bps)].filter(Boolean).join(', ');
}

/** @param {DestinationSettings} subject */
export function formatCapacity(subject) {
  return formatRates(subject.capacity_pps, subject.capacity_bps);
}

/** @param {Entry | IncidentSummary} subject */
export function formatOfferedRate(subject) {
  return subject.offered_unknown ? 'unknown' : formatRate(subject.offered_pps);
}

/** @param {IncidentSummary} incident */
export function formatDeliveredRate(incident) {
  return incident.delivered_unknown ? 'unknown' : formatRate(incident.delivered_pps);
}

/** @param {number} fraction */
export function formatPercentage(fraction) {
  return `${(100 * Math.min(fraction, 1)).toFixed(1)}%`;
}

/** @param {LinkPeer} peer */
function formatPeer({asn, mac, description, share = 1}) {
  const name = [asn && `AS${asn}`, mac, description].filter(Boolean).join(' ');
  return share < 1 ? `${name} (${share > 0 ? formatPercentage(share) : 'earlier'})` : name;
}

/**
 * Returns "b-edge", "AS65010 at ix" or "ix (whole port)".
 * @param {LinkEvidence} subject
 */
export function formatLink({link, direction, peers = [], covers_whole_port: coversWholePort}) {
  if (coversWholePort) return `${link} (whole port)`;
  if (peers.length === 0 || direction !== 'in') return link;
  const names = peers.slice(0, MAX_LISTED_PEER_COUNT).map(formatPeer);
  if (peers.length > names.length) names.push(`${peers.length - names.length} more`);
  return `${names.join(', ')} at ${link}`;
}

/**
 * @param {number} count
 * @param {string} singular
 */
export function formatCount(count, singular, plural = `${singular}s`) {
  return `${count.toLocaleString('en')} ${count === 1 ? singular : plural}`;
}

/** @param {number} unixSeconds */
export function formatTimeOfDay(unixSeconds) {
  return new Date(unixSeconds * 1000).toISOString().slice(11, 19);
}

/** @param {number} unixSeconds */
export function formatTime(unixSeconds) {
  return `${new Date(unixSeconds * 1000).toISOString().slice(0, 19).replace('T', ' ')} UTC`;
}

/** @param {string} name An API constant such as "awaiting_approval". */
export function formatConstant(name) {
  return name.replace(/_/g, ' ');
}

/** @param {Override} override */
export function formatOverride({mode, rate_pps: pps, rate_bps: bps, requests}) {
  const rates = formatRates(pps, bps);
  return `${mode}${requests ? ' for the requests' : ''}${rates && ` at ${rates}`}`;
}

/** @param {LinkEvidence} evidence */
export function formatEvidence(evidence) {
  const {evidence_grade: grade, match_count: count} = evidence;
  if (count === 0) return grade || '–';
  const bound = Math.max(evidence.false_match_bound, 1e-300).toExponential(0);
  // A sampled link's own member counts its samples, and claims no bound.
  const text = evidence.false_match_bound === 1 ? formatCount(count, 'sample', 'samples') :
    `${formatCount(count, 'match', 'matches')}, p ≤ ${bound}`;
  return grade ? `${grade}: ${text}` : text;
}

/**
 * @param {string} text
 * @param {number} maxLength
 */
export function truncateText(text, maxLength) {
  return text.length > maxLength ? `${text.slice(0, maxLength - 1)}…` : text;
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}

export class MemberDirectory {
  /** @param {Member[]} members */
  constructor(members) {
    this.members = new Map(members.map((member) => [member.asn, member]));
  }

  /** @param {number} asn */
  getLabel(asn) {
    const {name} = this.members.get(asn) || {name: ''};
    return name === '' || name === `AS${asn}` ? `AS${asn}` : `AS${asn} ${name}`;
  }

  /** @param {number} asn */
  getContact(asn) {
    return (this.members.get(asn) || {contact: ''}).contact;
  }
}
