// Display formats. Prices stay decimal strings and never pass through floating point.

const countFormat = new Intl.NumberFormat("en-US");
const timeFormat = new Intl.DateTimeFormat(undefined, {
  weekday: "short",
  day: "numeric",
  month: "short",
  year: "numeric",
  hour: "2-digit",
  minute: "2-digit",
  timeZoneName: "short",
});

export function formatCount(count: number, noun?: string): string {
  const text = countFormat.format(count);
  return noun ? `${text} ${noun}${count === 1 ? "" : "s"}` : text;
}

/** Groups the whole part of `price` in thousands. */
export function formatPrice(price: string): string {
  return price.replace(/\B(?=(\d{3})+\.)/g, ",");
}

/** Returns `price` with the currency of its lane, if the exchange has named one. */
export function formatAmount(price: string, { currency }: { currency: string }): string {
  return `${formatPrice(price)} ${currency}`.trimEnd();
}

export function formatTime(unixMs: number): string {
  return Number.isNaN(new Date(unixMs).getTime()) ? "" : timeFormat.format(unixMs);
}

/** Returns `1:02:03`, or `2 d 1:02:03`. It rounds down, so that it never promises too much time. */
export function formatCountdown(remainingMs: number): string {
  const seconds = Math.max(0, Math.floor(remainingMs / 1_000));
  const pad = (value: number) => String(Math.floor(value) % 60).padStart(2, "0");
  const days = Math.floor(seconds / 86_400);
  return `${days ? `${days} d ` : ""}${Math.floor(seconds / 3_600) % 24}:${pad(seconds / 60)}:${pad(seconds)}`;
}
