package httpapi

import "strings"

const bearerScheme = "Bearer"

// authenticate sets e.grant. It runs before anything else of the request is parsed. Each request is
// authenticated by itself, because a proxy may send the requests of many tenants on one connection.
func (e *exchange) authenticate() *problem {
	authenticateToken := e.server.options.AuthenticateToken
	if authenticateToken == nil {
		if checkAnonymous := e.server.options.CheckAnonymous; checkAnonymous != nil {
			if failure := checkAnonymous(e.request); failure != nil {
				e.writer.Header()["Connection"] = connectionClose
				return newResultProblem(failure, nil)
			}
		}
		return nil
	}
	var token string
	if values := e.request.Header["Authorization"]; len(values) == 1 {
		if scheme, rest, _ := strings.Cut(values[0], " "); strings.EqualFold(scheme, bearerScheme) {
			token = strings.TrimLeft(rest, " ")
		}
	}
	grant, failure := authenticateToken(token, e.startedAt)
	if e.grant = grant; failure == nil {
		return nil
	}
	// A caller without a credential must not keep one of the limited connections.
	e.writer.Header()["Connection"] = connectionClose
	e.writer.Header().Set("WWW-Authenticate", bearerScheme)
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
