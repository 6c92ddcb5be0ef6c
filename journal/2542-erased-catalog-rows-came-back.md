# Erased catalog rows came back from a damaged folder

**Found by** a review.

**How it showed.** A catalog replica was damaged while its neighbour rebooted. It took back every logged row in its files, also those whose erasures had lapsed, and passed them on.

**Cause.** The rule of which old rows may return had three copies, and the join's took everything.

**Fix.** `Revival` is that rule. For the shared catalog a join first catches up with its neighbours and with whoever answers elsewhere, and then takes only what the folder logged beyond that vector.
If no other disk remembers anything, all that the folder's log has comes back: nothing can then tell an erased row from a last copy.

**Cost.** Up to 5 s more for such a join while a catalog node elsewhere is silent.

**Test.** `DamagedCatalogTest`.
