# A render keeps the catalog's ring

**How it showed.** `render-changes-the-catalog-ring`: `deploy render` took another `catalogRing`, and servers that were restarted on those files said that no table exists.

**Cause.** A render compared only the rings' nodes with what it had rendered before, and nothing carries a catalog to another ring.

**Fix.** It refuses the change, before it writes anything.

**Test.** The case.

**Cost.** None. A configuration that is edited by hand is not checked.
