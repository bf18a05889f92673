# A web page could delete and read data through the loopback ports

**Found by** the model-run test of the security guards.

**How it showed.** A page of another site in Chromium posted a `text/plain` batch to a gateway and a sidecar, which deleted a partition. Requests with a foreign `Host`
succeeded on the HTTP and admin ports, so after DNS rebinding a page could read everything. A sidecar without a password acted with its production token.

**Cause.** Loopback was the only protection of a port without credentials, and a browser is on loopback.

**Fix** (`security/browser.go`). Every admin port, and every HTTP port that asks for no token, applies `http.CrossOriginProtection`, also to reads other than
following a link. Without TLS it checks `Host` too. The Redis port already rejected HTTP, and the binary port needs a preface that no browser can send.

**A first attempt** allowed only `localhost` and IP addresses. That rejected hand-written clients and a proxy's upstream name, such as `Host: kvgate`. No site can
register a name without a dot, but a hostile local network can answer for one, so those are allowed only without `Accept-Language`.

**A second attempt** allowed every IP address. A model-run test of the fix then told present from absent keys through `[::ffff:127.0.0.1]`, for which Chromium sends no
`Sec-Fetch-Site`. A browser is now allowed only the hosts for which it does.

That also rejected Node's `fetch`, which sends `Accept-Language: *`, as the model-run test of the security fixes found. It sends `Sec-Fetch-Mode` too, which a browser omits for
those hosts and a page cannot set, so that header exempts a request. `*` alone does not, because a page can set it.

**Test.** `TestPortsWithoutCredentialsRejectWebPages`.

**Cost.** A program that reaches a port without TLS through a DNS name with a dot must use `localhost` or the address.
