# A later move kept clients on a dead ring

**How it showed.** In a story, a held move was promoted to leave a dead source, and the next move was ordered as soon as `promoted` showed. Every request failed in every site, also after that move's promotion.

**Cause.** Only the top order is driven, so no site switched ([0823](0823-a-site-switched-on-anothers-word.md)), and the dead storage stayed live. The later switch could not do without it either, as no proof led from it to the third storage.
With a healthy source, clients wrote to three storages, and the first was compared in full.

**Fix.** A site switches and confirms an overtaken promotion before it works on the later order, as it did for a batch's. Not under a deletion, or an order that goes back to the old primary.

**Test.** The story `a-move-overtakes-the-switch-from-a-dead-source`, whose requests failed before.

**Cost.** The later order waits for that switch.
