# A `Trailer` header bypassed the limit on headers

**Found by** the model-run test of the security fixes. 2,000 chunked PUTs that each declared 4,200 trailer names took a gateway to 920 MiB.

**Cause.** net/http turns that one line into a map with an entry for each name, which lives as long as the request.

**Fix.** `HeaderCounter.StartHandler` drops the map on every HTTP port, since no handler reads trailers. The same load then peaked at 190 MiB.

**Test.** `TestStartHandlerDropsDeclaredTrailerNames`.

**Cost.** Not measured. No request is rejected.
