// Numbers, times and states as people read them.

export const STATES = {
  blocked: "No search or read returns the data any more.",
  purging: "Every copy is being removed from disks, indexes, caches and snapshots.",
  verifying: "Each holder rereads what it stores, then signs a receipt.",
  complete: "Every copy is verified gone, and the certificate is ready.",
};

export const TARGETS = { subject: "Person", record: "Record", everything: "Whole tenant" };

export const number = (value) => value.toLocaleString("en");

export const count = (value, one, many = `${one}s`) => `${number(value)} ${value === 1 ? one : many}`;

export const time = (text) => `${new Date(text).toISOString().slice(0, 19).replace("T", " ")} UTC`;

function duration(milliseconds) {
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
