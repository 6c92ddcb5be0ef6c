export type { Result } from "./batch.js";
export { Decant } from "./client.js";
export type { Document, Documents, Listing, Page } from "./documents.js";
export { DecantError, Refused, Unanswered } from "./errors.js";
export type { Change, Changes, Feed } from "./feed.js";
export { ExactNumber, type Json, stringify } from "./json.js";
export type { Backfill, Condition, Op, PutOptions } from "./op.js";
export type { Options } from "./transport.js";
