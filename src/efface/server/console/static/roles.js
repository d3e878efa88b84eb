// What a token may do. The node decides, so this only spares the user a refusal.

/** An admin has every role. */
export const may = (grant, ...roles) => grant.roles.some((role) => role === "admin" || roles.includes(role));
