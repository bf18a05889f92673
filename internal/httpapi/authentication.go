package httpapi

import (
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/connlimit"
)

const bearerScheme = "Bearer"

// authenticate sets e.grant. It runs before anything else of the request is parsed. Each request is
// authenticated by itself, because a proxy may send the requests of many tenants on one connection.
func (e *exchange) authenticate() *problem {
	if values := e.request.Header["Authorization"]; len(values) == 1 {
		if scheme, rest, _ := strings.Cut(values[0], " "); strings.EqualFold(scheme, bearerScheme) {
			e.token = strings.TrimLeft(rest, " ")
		}
	}
	if e.server.options.AuthenticateToken == nil {
		if checkAnonymous := e.server.options.CheckAnonymous; checkAnonymous != nil {
			if failure := checkAnonymous(e.request); failure != nil {
				e.isLast = true
				return newResultProblem(failure, nil)
			}
		}
	} else if problem := e.checkToken(); problem != nil {
		return problem
	}
	e.isAuthenticated = true
	connlimit.MarkAuthenticated(e.connection.stream)
	return nil
}

// checkToken also precedes each execution, because the token may have been revoked while the body arrived.
func (e *exchange) checkToken() *problem {
	authenticateToken := e.server.options.AuthenticateToken
	if authenticateToken == nil {
		return nil
	}
	grant, failure := authenticateToken(e.token, time.Now())
	if e.grant = grant; failure == nil {
		return nil
	}
	// A caller without a credential must not keep one of the limited connections.
	e.isLast = true
	e.addField("WWW-Authenticate", bearerScheme)
	return newResultProblem(failure, nil)
}

// authorize assigns the token's tenant, and checks the namespace once that is known.
func (e *exchange) authorize() *problem {
	if e.grant.AssignTenant(&e.call); e.call.Namespace == "" {
		return nil
	}
	if failure := e.grant.AuthorizeRequest(&e.call); failure != nil {
		return newResultProblem(failure, nil)
	}
	return nil
}
