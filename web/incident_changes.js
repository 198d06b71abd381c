// Sends a dialog's change only while the incident is as the dialog showed it. A version from the
// dialog's opening would not suffice: it outranks the later change from a dialog that opened first.
import {callApi, fetchEntityTag, RefusalError} from './api.js';
import {formatError, formatOverride, formatRate} from './format.js';
import {getLinkKey} from './sources.js';

/** @typedef {(incident: Incident) => {text: string, value: unknown}} SettingReader */

/** @type {SettingReader} */
export function readToleratedRate({tolerated_automatic: isAutomatic, tolerated_pps: pps}) {
  return {
    text: `the tolerated rate is now ${isAutomatic ? 'automatic' : formatRate(pps)}`,
    value: isAutomatic || pps,
  };
}

/**
 * @param {Entry | Override | Proposal | RequestEntry} link
 * @returns {SettingReader}
 */
export function makeOverrideReader(link) {
  return ({overrides}) => {
    const value = overrides.filter((override) => getLinkKey(override) === getLinkKey(link));
    return {text: `the link is now ${value.map(formatOverride).join(', ') || 'automatic'}`, value};
  };
}

/** @type {SettingReader} */
export function readAllSettings(incident) {
  return {
    text: 'its tolerated rate or an override is different',
    value: [readToleratedRate(incident).value, incident.overrides],
  };
}

/**
 * Returns '' if `current` has the traffic, the state and the setting of `shown`.
 * @param {Incident} shown
 * @param {Incident} current
 * @param {SettingReader} readSetting
 */
function describeDifference(shown, current, readSetting) {
  if (current.state !== shown.state) return `it is now ${current.state}`;
  const hasSameTraffic = shown.vector_pending ?
    current.destination === shown.destination : current.match === shown.match;
  if (!hasSameTraffic) return `it now covers ${current.match}`;
  const {text, value} = readSetting(current);
  return JSON.stringify(value) === JSON.stringify(readSetting(shown).value) ? '' : text;
}

/**
 * Returns the function that sends one dialog's change. Its `suffix` follows the incident's path.
 * @param {Incident} shown
 * @param {SettingReader} readSetting Selects what the change replaces.
 * @returns {(method: string, suffix: string, body?: object) => Promise<void>}
 */
export function makeChangeSender(shown, readSetting) {
  const path = `incidents/${shown.id}`;
  /** @type {Map<string, string | undefined>} Of the requests that may have taken effect. */
  const entityTags = new Map();
  return async (method, suffix, body) => {
    const request = JSON.stringify([method, suffix, body]);
    // The version precedes the read, so the manager refuses the change after any later one.
    if (!entityTags.get(request)) {
      const entityTag = await fetchEntityTag(method, path);
      const current = await callApi('GET', path).catch((error) => {
        throw new Error(formatError(error));
      });
      const difference = describeDifference(shown, current, readSetting);
      if (difference) {
        throw new Error(`the incident has changed since you opened this dialog: ${difference}. ` +
          'Open the dialog again to decide anew');
      }
      entityTags.set(request, entityTag);
    }
    await callApi(method, path + suffix, body, entityTags.get(request)).catch((error) => {
      if (error instanceof RefusalError) entityTags.delete(request);
      throw error;
    });
  };
}
