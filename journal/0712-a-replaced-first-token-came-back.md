# A replaced first token came back

**How it showed.** A variant of `render-revives-first-token`: `bootstrapTokenSha256` in the rendered files was set to null, or to the digest of another token. The next render put the old token back.

**Cause.** [0625](0625-a-render-revived-the-first-token.md) looked only for the name of the field.

**Fix.** A render looks for the digest of the token that it rendered last.

**Test.** `FirstTokenTest.soDoesPuttingAnotherValueInItsPlace`. **Cost.** None.
