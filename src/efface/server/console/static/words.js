// Numbers, times and states as people read them.

export const STATES = {
  blocked: "No search or read returns the data any more.",
  purging: "Every copy is being removed from disks, indexes, caches and snapshots.",
  verifying: "Each holder rereads what it stores, then signs a receipt.",
  complete: "Every copy is verified gone, and the certificate is ready.",
};

/** What an erasure can be asked for. A redaction comes of a write. */
export const ERASABLE = { subject: "Person", record: "Record", everything: "Whole tenant" };

export const TARGETS = { ...ERASABLE, redaction: "Redaction" };

export const REQUEST_TYPES = { access: "Access: hand over the data", erasure: "Erasure" };

export const DEFERRAL = "A held target is not hidden: only its artifacts, and its records that no hold keeps, go at once. The rest goes when its last hold is released.";

export const NO_MATCH = "The id may be mistyped, or its records were deleted or may have gone with someone else's erasure.";

export const unreadRows = (stores) => `Rows of ${stores.join(", ")} are unread if they came after its purger last read it, or if it never has.`;

const UNSEEN = /^\s|\s$|[^\S ]|[\p{C}\p{Default_Ignorable_Code_Point}\u0300-\u036f]/gu;
// A letter's accent, or a joiner in a word of a script with no letter case, such as Persian or Sinhala.
const ORDINARY = /^(?:[\p{L}\p{M}][\u0300-\u034e]|[\p{Lo}\p{M}][\u200c\u200d][\p{Lo}\p{M}])/u;

const escaped = (character) => (character === " " ? "␣" : `[U+${character.codePointAt(0).toString(16).toUpperCase().padStart(4, "0")}]`);

/** Shows what tells two ids apart that look the same: spaces at the ends, invisible characters and loose accents. */
export const spelledOut = (id) => id.replace(UNSEEN, escaped);

/** Like spelledOut, but leaves what belongs to the ordinary writing of a word. */
export const asWritten = (id) =>
  id.replace(UNSEEN, (character, at) => (at > 0 && ORDINARY.test(id.slice(at - 1, at + 2)) ? character : escaped(character)));

export const outcome = ({ target, found, records, at_least: atLeast }) => {
  if (found === null) return atLeast ? "unknown" : "–";
  if (!found) return "nothing found";
  if (target === "redaction") return "earlier versions";
  return records ? `${atLeast ? "at least " : ""}${count(records, "record")}` : "data removed";
};

export const number = (value) => value.toLocaleString("en");

export const count = (value, one, many = `${one}s`) => `${number(value)} ${value === 1 ? one : many}`;

export const time = (text) => `${new Date(text).toISOString().slice(0, 19).replace("T", " ")} UTC`;

// A refusal speaks of the request's JSON, and the officer has seen only a form.
const REWORDINGS = [
  [/^Expected `\w+` of length >= 1 - at (`.*`)$/, "$1 is empty."],
  [/^Expected `str` of length <= (\d+) - at (`.*`)$/, "$2 is longer than $1 characters."],
  [/^Expected `array` of length <= (\d+) - at (`.*`)$/, (_, most, what) => `${what} has more than ${number(Number(most))} lines.`],
  [/^(.*) - at (`.*`)$/, "$2: $1"],
  [/`(?:\$\.)?(?:targets|subjects)\[(\d+)\][^`]*`/, (_, index) => `target ${Number(index) + 1}`],
  [/`(?:\$\.)?(?:targets|subjects)`/, "the list of ids"],
  [/`(?:\$\.)?tenants\[\d+\]`/, "a tenant's name"],
  [/^For all tenants, give .*/i, "For all tenants, leave the list of tenants empty."],
  [/`(?:\$\.)?tenants`/, "the list of tenants"],
  [/^give `id`.*/, "Give a case number."],
  [/`(?:\$\.)?id`/, "the case number"],
  [/; list one$/, ". Give one tenant."],
  [/`(?:\$\.)?(?:subject|record)`/, "the id"],
  [/`(?:\$\.)?(tenant|reference)`/, "the $1"],
  [/^./, (letter) => letter.toUpperCase()],
];

export const inPlainWords = (message) => REWORDINGS.reduce((text, [pattern, plain]) => text.replace(pattern, plain), message);

export function duration(milliseconds) {
  const seconds = Math.max(0, Math.round(milliseconds / 1000));
  const minutes = Math.floor(seconds / 60);
  if (minutes < 2) return `${seconds} s`;
  return minutes < 60 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

export function timeLeft(erasure) {
  if (erasure.completed_at) return `done in ${duration(new Date(erasure.completed_at) - new Date(erasure.blocked_at))}`;
  const left = new Date(erasure.due_at) - Date.now();
  return left < 0 ? `overdue by ${duration(-left)}` : `${duration(left)} left`;
}
