# A stranger was shown addresses

**How it showed.** `stranger-is-shown-addresses`: with the catalog down, the 503 named a storage node's address, to a token with a prefix and to anybody who sent something shaped like a token.

**Cause.** Addresses were blanked by the token's grant, and there is none while the token cannot be checked.

**Fix.** A 5xx without a grant has a fixed text. The reason goes to the log, at most once in 10 s for all such requests together.

**Test.** `StrangersAndTokensTest.whileTokensCannotBeChecked…`. **Cost.** While tokens cannot be checked, an operator with an issued token finds the reason in the log and not in the answer.
