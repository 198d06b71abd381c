// One incident: where the flood enters, what is limited, what is unknown, and how to stop a limit.
import {callApi} from './api.js';
import {
  matchesFilter, renderAction, renderBadge, renderCard, renderMemberAction, renderNote,
  renderPageHeader, renderReportButton, renderTile,
} from './components.js';
import {openDialog} from './dialog.js';
import {h} from './dom.js';
import {
  formatBitRate, formatCapacity, formatConstant, formatCount, formatDeliveredRate,
  formatLink, formatOfferedRate, formatOverride, formatPercentage, formatRate, formatTime,
  MemberDirectory,
} from './format.js';
import {makeChangeSender, readAllSettings, readToleratedRate} from './incident_changes.js';
import {
  openOverrideDialog, renderEntriesCard, renderLimitsCard, renderProposalsCard,
} from './incident_tables.js';
import {isInForce, renderLeaseActions} from './lease_controls.js';
import {renderPathCard} from './path_graph.js';
import {renderRateCard} from './rate_chart.js';
import {readRateInput, renderRateInput} from './rate_input.js';
import {renderReflectionCard} from './reflection_cards.js';
import {
  countUnlimitedEntries, describeSourceState, getLinkKey, isLimited, isRedirectOverride,
  listRequestLimits, listSources, sumLimitedShares,
} from './sources.js';
import {loadTimeline, renderTimelineCard, renderVolumeTile} from './timeline_card.js';

// Clients count as failing below this fraction of the usual handshake rate.
const LOW_HANDSHAKE_FRACTION = 0.5;
const SILENCE_CHOICES = [
  ['', 'Until this flood ends'], ['900', 'For at least 15 minutes'],
  ['3600', 'For at least 1 hour'], ['86400', 'For at least 24 hours'],
];

/**
 * @param {PageContext} context
 * @param {Incident} incident
 */
function openToleratedRateDialog(context, incident) {
  const sendChange = makeChangeSender(incident, readToleratedRate);
  const value = incident.tolerated_automatic ? '' : incident.tolerated_pps;
  openDialog(context, {
    title: 'Change the tolerated rate',
    content: [
      renderRateInput('Tolerated rate', {placeholder: 'automatic', value}),
      renderNote('Flood traffic that may remain, shared among the entries. Leave it empty for ' +
        'the automatic rate.'),
    ],
    submitLabel: 'Change rate',
    submit: async (values) =>
      sendChange('PATCH', '', {tolerated_pps: readRateInput(values) || 'automatic'}),
  });
}

/**
 * @param {PageContext} context
 * @param {Incident} incident
 */
function openCloseDialog(context, incident) {
  const sendChange = makeChangeSender(incident, readAllSettings);
  openDialog(context, {
    title: 'Close this incident?',
    content: [
      h('p', {}, `This withdraws every limit on ${incident.match}, at every ` +
        `member. The entries' current rate is ${formatOfferedRate(incident)}.`),
      context.status !== null && h('label', {}, 'Ignore the built-in detector', h('select',
        {name: 'silence'},
        SILENCE_CHOICES.map(([seconds, label]) => h('option', {value: seconds}, label)))),
    ],
    submitLabel: 'Close incident',
    submit: (values) => {
      const silence = values.get('silence');
      return sendChange('DELETE', silence ? `?silence_s=${silence}` : '');
    },
  });
}

/**
 * @param {PageContext} context
 * @param {Incident} incident
 */
function renderIncidentActions(context, incident) {
  return [
    renderMemberAction(context, 'secondary', 'Change tolerated rate',
      () => openToleratedRateDialog(context, incident)),
    incident.may_close !== false && renderAction(context, 'destructive', 'Close and remove limits',
      () => openCloseDialog(context, incident)),
  ];
}

/**
 * @param {PageContext} context
 * @param {Incident} incident
 */
function renderHeader(context, incident) {
  const isOpen = incident.state === 'open';
  return renderPageHeader(
    [incident.match, renderBadge(isOpen ? 'critical' : 'neutral', incident.state)],
    [
      `Incident ${incident.id}, opened ${formatTime(incident.opened_unix_s)} ` +
        `by ${incident.opened_by}`,
      incident.closed_unix_s !== null &&
        `, closed ${formatTime(incident.closed_unix_s)} by ${incident.closed_by}`,
      formatCapacity(incident) !== '' && `. Capacity: ${formatCapacity(incident)}`,
      incident.mode !== 'automatic' && `. Mode: ${incident.mode}`,
      incident.never_limit_sources.length > 0 &&
        `. Never limited: ${incident.never_limit_sources.join(', ')}`,
    ],
    [
      renderReportButton(`incidents/${incident.id}/report`, `incident-${incident.id}.md`),
      isOpen && !incident.shared && renderIncidentActions(context, incident),
    ]);
}

/** @param {Entry[]} ingress */
function renderEntryTile(ingress) {
  if (ingress.length === 0) return renderTile('Enters at', 'neutral', '–', 'no flood verdict');
  const memberCount = new Set(ingress.map((entry) => entry.asn)).size;
  return renderTile('Enters at', 'neutral', formatCount(ingress.length, 'link'),
    `in ${formatCount(memberCount, 'member')}; ` +
    `${formatPercentage(ingress[0].share)} at AS${ingress[0].asn}`);
}

/** @param {Incident} incident */
function renderClientsTile({handshakes_per_s: current, usual_handshakes_per_s: usual}) {
  const title = "Clients' handshakes";
  if (current === null) return renderTile(title, 'neutral', '–', 'not visible to the probes');
  /** @param {number} rate */
  const formatFrequency = (rate) => formatRate(rate).replace(/ ([kM]?)pps/, '$1/s');
  const isLow = usual !== null && current < LOW_HANDSHAKE_FRACTION * usual;
  return renderTile(title, isLow ? 'warning' : 'neutral', formatFrequency(current),
    `before the incident: ${usual === null ? 'unknown' : formatFrequency(usual)}`);
}

/**
 * A closed incident has no current rates.
 * @param {Incident} incident
 */
function renderClosedTiles(incident) {
  // Leases with the same link and match, as of merged incidents, share a rule and its counter.
  const counts = new Map([...incident.limits, ...listRequestLimits(incident)]
    .filter((limit) => limit.dropped_packet_count !== undefined)
    .map((limit) => [`${getLinkKey(limit)} ${limit.match}`, Number(limit.dropped_packet_count)]));
  const dropCount = [...counts.values()].reduce((sum, count) => sum + count, 0);
  return h('div.tiles', {},
    renderEntryTile(incident.ingress),
    renderTile('Peak', 'neutral', formatRate(incident.peak_pps), 'before the limits'),
    renderTile('Dropped', 'neutral', counts.size > 0 ? formatCount(dropCount, 'packet') : '–',
      `counted by ${formatCount(counts.size, 'rule')}`),
    renderVolumeTile(incident.volumes));
}

/** @param {Incident} incident */
function renderOverloadWarning({overload, capacity_fraction: fraction}) {
  return overload !== null && h('p.banner.critical', {role: 'alert', 'data-key': 'overload'},
    `The victim receives ${formatPercentage(Number(fraction))} of its capacity. ` +
    overload.explanation);
}

/** @param {Redirect} redirect */
function describeScrubberLoad(redirect) {
  if (redirect.ineffective) return 'The flood still reached the victim, so it is limited in full.';
  const capacities = [
    redirect.capacity_pps !== null && formatRate(redirect.capacity_pps),
    redirect.capacity_bps !== null && formatBitRate(redirect.capacity_bps),
  ].filter(Boolean);
  return `Its load without limits is ${formatRate(redirect.offered_pps)}, or ` +
    `${formatBitRate(redirect.offered_bps)}` +
    (capacities.length > 0 ? `, for a capacity of ${capacities.join(' and ')}.` : '.');
}

/**
 * @param {PageContext} context
 * @param {Incident} incident
 */
function renderRedirectBanner(context, incident) {
  const {redirect} = incident;
  if (!redirect) return false;
  const attributes = {role: 'status', 'data-key': 'redirect'};
  const subject = `The redirect to the scrubber at ${redirect.link}`;
  const override = incident.overrides.find((each) => isRedirectOverride(incident, each));
  const overrideControls = override !== undefined && [
    renderNote(formatOverride(override)),
    renderMemberAction(context, 'secondary', 'Override',
      () => openOverrideDialog(context, incident, {entry: override, override})),
  ];
  if (['withdrawn', 'expired'].includes(redirect.state)) {
    return h('div.banner.neutral', attributes, `${subject} has ended.`, overrideControls);
  }
  const severity = isInForce(redirect) && !redirect.ineffective ? 'good' : 'warning';
  return h(`div.banner.${severity}`, attributes,
    `${subject} is ${formatConstant(redirect.state)}. ${describeScrubberLoad(redirect)}`,
    renderNote(redirect.detail || ''), overrideControls,
    context.status !== null && renderLeaseActions(context, redirect));
}

/** @param {Incident} incident */
function renderSharedBanner({shared, shared_limits: limits = []}) {
  const links = limits.filter(isInForce).map(({asn, link}) => `${link} of AS${asn}`);
  return (shared === true || links.length > 0) &&
    h('p.banner.neutral', {role: 'status', 'data-key': 'shared'},
      "This traffic is part of a wider incident, which the network's operator manages.",
      links.length > 0 && ` Limits for the wider prefix are in force on ${links.join(', ')}.`);
}

/** @param {Limit[]} limits */
function renderHarmWarning(limits) {
  const losses = limits.filter((limit) => limit.harmful).map((limit) =>
    `${formatPercentage(Number(limit.legitimate_loss_fraction))} on ${limit.link} ` +
    `of AS${limit.asn}`);
  return losses.length > 0 && h('p.banner.critical', {role: 'alert', 'data-key': 'harm'},
    `Limits drop legitimate traffic, by estimate ${losses.slice(0, 3).join(', ')}` +
    `${losses.length > 3 ? ` and on ${losses.length - 3} more` : ''}. ` +
    'Raise the tolerated rate, or lift the limit.');
}

/** @param {Incident} incident */
function describeBitRates({delivered_bps: delivered, offered_bps: offered}) {
  if (!delivered) return '';
  return `; ${formatBitRate(delivered)}${offered ? ` of ${formatBitRate(offered)}` : ''}`;
}

/** @param {{reason: string}} member */
function isPending(member) {
  return member.reason === 'pending';
}

/**
 * @param {Incident} incident
 * @param {Source[]} sources
 */
function renderOpenTiles(incident, sources) {
  const requestLimitCount = listRequestLimits(incident).filter(isInForce).length;
  const limitCount = incident.limits.filter(isInForce).length + requestLimitCount;
  const isRedirected = !!incident.redirect && isInForce(incident.redirect);
  const unlimitedCount = countUnlimitedEntries(sources);
  const gapCount = incident.unreached.filter((member) => member.partial).length;
  const pendingCount = incident.unreached.filter(isPending).length;
  const boundaryCount = incident.boundaries.length;
  const unknownCount = new Set([
    ...incident.unreached.map((member) => member.asn),
    ...incident.boundaries.map((boundary) => boundary.boundary_asn),
  ]).size;
  return h('div.tiles', {},
    renderEntryTile(incident.ingress),
    renderTile('Limited',
      unlimitedCount > 0 ? 'critical' : limitCount > 0 || isRedirected ? 'good' : 'neutral',
      formatPercentage(sumLimitedShares(incident, sources)),
      (isRedirected ? 'redirected to the scrubber; ' : '') +
      `${formatCount(limitCount, 'limit')} in force, ` +
      (requestLimitCount > 0 ? `${requestLimitCount} of them on forged requests, ` : '') +
      `${formatCount(unlimitedCount, 'entry', 'entries')} without` +
      (incident.undecided.length > 0 ? `, ${incident.undecided.length} undecided` : '')),
    renderTile('Reaches the victim', 'neutral', formatDeliveredRate(incident),
      `of ${formatOfferedRate(incident)}; ${formatRate(incident.tolerated_pps)} tolerated ` +
      `(${incident.tolerated_automatic ? 'automatic' : 'set'})` + describeBitRates(incident)),
    renderClientsTile(incident),
    renderTile('Unknown', unknownCount > 0 ? 'warning' : 'neutral',
      formatCount(unknownCount, 'member'),
      (pendingCount > 0 ? `${pendingCount} pending, ` : '') +
      `${incident.unreached.length - gapCount - pendingCount} silent, ${gapCount} with gaps, ` +
      formatCount(boundaryCount, 'boundary', 'boundaries')),
    renderVolumeTile(incident.volumes));
}

/**
 * @param {Incident} incident
 * @param {MemberDirectory} members
 */
function renderUnknownCard(incident, members) {
  /** @type {(asn: number, badge: Content, note: string) => Content} */
  const renderItem = (asn, badge, note) => h('li', {},
    h('div.item-title', {}, h('b', {}, members.getLabel(asn)), badge),
    renderNote(note), renderNote(members.getContact(asn)));
  const pendingCount = incident.unreached.filter(isPending).length;
  const items = [
    ...incident.boundaries.map((entry) => renderItem(entry.boundary_asn || entry.asn,
      renderBadge('warning', 'boundary'),
      `${formatPercentage(entry.share)} of the flood is last seen at AS${entry.asn} on ` +
      `${entry.link}.`)),
    ...incident.unreached.filter((member) => !member.partial && !isPending(member)).map((member) =>
      renderItem(member.asn, renderBadge('critical', formatConstant(member.reason)),
        member.detail || 'Did not answer.')),
    ...incident.unreached.filter((member) => member.partial).map((member) =>
      renderItem(member.asn, renderBadge('neutral', formatConstant(member.reason)),
        'Answered, with gaps on ' +
        `${[...new Set((member.gaps || []).map((gap) => gap.link))].join(', ')}.`)),
    ...(pendingCount > 0 ?
      [h('li', {}, `${formatCount(pendingCount, 'answer')} pending.`)] : []),
  ];
  return renderCard('What the trace cannot see', items.length > 0 ?
    h('ul.items.scrollable', {}, items) : h('p.empty', {}, 'No unreached member or boundary.'));
}

/**
 * Only the hosting member's lease lists name the revocation that an approval lifts.
 * @param {PageContext} context
 * @param {Incident} incident
 */
async function addRevocationIds(context, incident) {
  const limits = [
    ...incident.limits.filter((limit) => limit.asn === incident.asn),
    ...incident.redirect ? [incident.redirect] : [],
  ].filter((limit) => ['awaiting_approval', 'revoked'].includes(limit.state));
  if (limits.length === 0 || context.status === null) return;
  /** @type {Lease[]} */
  const leases = [...context.leases, ...(await callApi('GET', 'leases?state=ended')).leases];
  for (const limit of limits) {
    const lease = leases.find(({id, state}) => id === limit.id && state === limit.state);
    if (lease) limit.revocation_id = lease.revocation_id;
  }
}

/**
 * @param {PageContext} context
 * @param {string} id The identifier in the location.
 * @param {Incident} incident
 * @param {Timeline} timeline
 * @returns {Content}
 */
function renderIncidentPage(context, id, incident, timeline) {
  const members = new MemberDirectory(incident.members);
  const sources = listSources(incident);
  const selected = sources.filter((source) => matchesFilter(context,
    members.getLabel(source.entry.asn), formatLink(source.entry), describeSourceState(source).text,
    source.entry.verdict, isLimited(source) ? 'limited' : 'not limited'));
  const drawn = selected.filter((source) => source.kind !== 'minor' || isLimited(source));
  const limits = [
    ...selected.flatMap((source) => source.limits),
    ...listRequestLimits(incident).filter((limit) => matchesFilter(context, formatLink(limit),
      members.getLabel(limit.asn), isInForce(limit) ? 'limited' : 'not limited')),
  ];
  return [
    renderHeader(context, incident),
    renderSharedBanner(incident),
    renderOverloadWarning(incident),
    renderRedirectBanner(context, incident),
    renderHarmWarning(incident.limits),
    incident.state === 'open' ? renderOpenTiles(incident, sources) : renderClosedTiles(incident),
    h('div.columns', {},
      renderPathCard(context, incident, drawn, members),
      h('div.stack', {},
        renderRateCard(context, incident.rate_history), renderUnknownCard(incident, members))),
    renderProposalsCard(context, incident, members),
    incident.reflections.map((each) => renderReflectionCard(context, incident, each, members)),
    renderEntriesCard(context, incident, selected, members),
    renderLimitsCard(context, incident, limits, members),
    renderTimelineCard(context, id, timeline),
  ];
}

/**
 * @param {PageContext} context
 * @param {string} id
 * @returns {Promise<PageRenderer>}
 */
export async function loadIncidentPage(context, id) {
  /** @type {Incident} */
  const incident = await callApi('GET', `incidents/${encodeURIComponent(id)}`);
  await addRevocationIds(context, incident);
  const timeline = await loadTimeline(context, incident);
  return () => renderIncidentPage(context, id, incident, timeline);
}
