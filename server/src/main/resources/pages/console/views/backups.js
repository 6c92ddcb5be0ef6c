import { get } from "../api.js";
import { h } from "../dom.js";
import { duration } from "../format.js";
import { grid, pageHeading } from "../parts.js";

export const backupList = {
  load: () => get("/v1/backups"),

  render({ backups }) {
    const columns = {
      Backup: ({ name }) => h("strong", name),
      Bucket: ({ bucket }) => bucket,
      Tables: ({ tablePrefix }) => (tablePrefix ? `${tablePrefix}…` : "all"),
      Site: ({ site }) => site,
      Every: ({ every }) => every,
      "Kept for": ({ keep }) => keep,
      "Last whole point": ({ ageMillis }) => (ageMillis == null ? "none yet" : `${duration(ageMillis / 1000)} ago`),
    };
    return [pageHeading("Backups"), h("section.card", grid(backups, columns, "No backup is scheduled."))];
  },
};
