// Quantities as the command line writes them. What is unknown is a dash.

const UNKNOWN = "–";
const SIZES = ["B", "kB", "MB", "GB", "TB", "PB"];

export function number(value) {
  return value?.toLocaleString("en-US", { maximumFractionDigits: value < 100 ? 1 : 0 }) ?? UNKNOWN;
}

export function bytes(size) {
  if (size == null) return UNKNOWN;
  const unit = Math.min(SIZES.length - 1, Math.floor(Math.log10(Math.max(size, 1)) / 3));
  return `${number(size / 1000 ** unit)} ${SIZES[unit]}`;
}

export function duration(seconds) {
  if (seconds == null) return UNKNOWN;
  if (seconds < 10) return `${Math.max(0, seconds).toFixed(1)} s`;
  const s = Math.round(seconds);
  if (s < 100) return `${s} s`;
  if (s < 3600) return `${Math.floor(s / 60)} m ${s % 60} s`;
  if (s < 86400) return `${Math.floor(s / 3600)} h ${Math.floor(s / 60) % 60} m`;
  return `${Math.floor(s / 86400)} d ${Math.floor(s / 3600) % 24} h`;
}

export const etaOf = ({ etaMillis }) => (etaMillis == null ? "unknown" : duration(etaMillis / 1000));

export const secondsBetween = (from, to) => (new Date(to) - new Date(from)) / 1000;
export const ago = (time) => (time ? `${duration(secondsBetween(time, Date.now()))} ago` : UNKNOWN);
export const clock = (time) => `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;

/** Rounds down, so that 100% means done. */
export const percent = (fraction) => `${Math.floor(fraction * 100)}%`;
export const shape = (storage) => (storage ? `${storage.placement}/${storage.shards}` : UNKNOWN);
