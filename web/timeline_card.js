// An incident's volumes, its timeline with the notes, and its exports.
import {callApi} from './api.js';
import {
  renderAction, renderBadge, renderCard, renderDownloadButton, renderNote, renderTable, renderTile,
} from './components.js';
import {openDialog} from './dialog.js';
import {h} from './dom.js';
import {formatByteCount, formatConstant, formatCount, formatTime} from './format.js';

// The manager may have to read the event log for it.
const TIMELINE_POLL_INTERVAL_MS = 5000;
const EXPORT_FORMATS = [['Markdown', 'markdown', 'md'], ['JSON', 'json', 'json'],
  ['Rates CSV', 'csv', 'csv']];

/** @type {Record<string, Severity>} */
const EVENT_SEVERITIES = {
  flood_detected: 'critical', limit_refused: 'critical', limit_revoked: 'warning',
  limit_awaiting_approval: 'warning', limit_placed: 'good', flood_ended: 'good',
};

/**
 * Fetches the timeline again after an interval, or at once if the incident has visibly changed.
 * @param {PageContext} context
 * @param {Incident} incident
 * @returns {Promise<Timeline>}
 */
export async function loadTimeline({controls}, incident) {
  const key = JSON.stringify([
    incident.id, incident.merged_ids, incident.state, incident.overrides,
    incident.limits.map((limit) => limit.state),
  ]);
  const cached = controls.timeline;
  if (cached && cached.key === key && performance.now() - cached.time < TIMELINE_POLL_INTERVAL_MS) {
    return cached.value;
  }
  const value = await callApi('GET', `incidents/${incident.id}/timeline`);
  controls.timeline = {key, value, time: performance.now()};
  return value;
}

/**
 * A customer sees only the notes of the alerts within its prefixes. The field's value is the
 * identifier that gets a public note.
 * @param {string} id
 * @param {Timeline} timeline
 */
function renderAudienceField(id, {events}) {
  const alerts = new Map(events.filter((event) => event.incident_id !== undefined)
    .map((event) => [event.destination, event]));
  if (alerts.size < 2) {
    return h('fieldset', {}, h('label', {},
      h('input', {type: 'checkbox', name: 'public', value: id}),
      `Show it to the customer that has all of ${[...alerts.keys()].join()}`));
  }
  return h('label', {}, 'Show it to a customer', h('select', {name: 'public'},
    h('option', {value: ''}, 'No, keep it internal'),
    [...alerts.values()].map((alert) => h('option', {value: String(alert.incident_id)},
      `The one that has all of ${alert.destination} (alerted by ${alert.actor})`))));
}

/**
 * @param {PageContext} context
 * @param {string} id Any identifier of the incident.
 * @param {Timeline} timeline
 */
function openNoteDialog(context, id, timeline) {
  openDialog(context, {
    title: 'Add a note',
    content: [
      h('label', {}, 'Note', h('textarea', {name: 'text', required: true, rows: 5})),
      context.status !== null && renderAudienceField(id, timeline),
      renderNote('A note cannot be changed or deleted.'),
    ],
    submitLabel: 'Save note',
    submit: async (values) => {
      const publicId = values.get('public');
      await callApi('POST', `incidents/${publicId || id}/notes`,
        {text: values.get('text'), public: Boolean(publicId)});
      context.controls.timeline = null;
    },
  });
}

/** @param {Volumes | null} volumes */
export function renderVolumeTile(volumes) {
  return volumes !== null && renderTile('Volume', 'neutral',
    `${volumes.lower_bound ? '≥ ' : ''}${formatByteCount(volumes.offered_bytes)}`,
    `${formatCount(volumes.offered_packets, 'packet')} in ${Math.round(volumes.measured_s)} s; ` +
    `${formatByteCount(volumes.delivered_bytes)} delivered`);
}

/**
 * @param {PageContext} context
 * @param {string} id The identifier in the location.
 * @param {Timeline} timeline
 */
export function renderTimelineCard(context, id, timeline) {
  const events = [...timeline.events].reverse();
  return renderCard('Timeline', [
    renderTable(events, (event) => `${event.unix_s} ${event.event} ${event.text}`, {
      'Time': (event) => formatTime(event.unix_s),
      'Event': (event) => h('div.badges', {},
        renderBadge(EVENT_SEVERITIES[event.event] || 'neutral', formatConstant(event.event)),
        event.public === false && renderBadge('warning', 'internal')),
      'Actor': (event) => event.actor || '–',
      'Detail': (event) => h('div.multiline', {}, event.text),
    }, 'No events.'),
    timeline.truncated && h('footer', {}, renderNote('Some events are omitted to bound the size.')),
  ], h('div.actions', {},
    EXPORT_FORMATS.map(([label, format, extension]) => renderDownloadButton(label,
      `incidents/${id}/export?format=${format}`, `incident-${id}-export.${extension}`)),
    events.some((event) => event.public === false) && renderDownloadButton('With internal notes',
      `incidents/${id}/export?format=markdown&notes=all`, `incident-${id}-internal.md`),
    renderAction(context, 'primary', 'Add note', () => openNoteDialog(context, id, timeline))));
}
