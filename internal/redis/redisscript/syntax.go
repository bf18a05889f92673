package redisscript

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"strconv"

	"github.com/yuin/gopher-lua/ast"
)

var (
	// literalPattern matches the opening of a long string or comment with its level, a line comment, or a quoted string.
	literalPattern = regexp.MustCompile(`(?s)(?:--)?\[(=*)\[|--[^\r\n]*|"(?:[^"\\]|\\.)*"?|'(?:[^'\\]|\\.)*'?`)
	escapePattern  = regexp.MustCompile(`(?s)\\(?:(\d{3})|.)`)
)

// adaptSource covers two defects of gopher-lua's lexer: it wraps an escape above 255, and rejects a line comment that starts with "--[=".
func adaptSource(source []byte) ([]byte, error) {
	adapted := bytes.Clone(source)
	for rest := adapted; ; {
		bounds := literalPattern.FindSubmatchIndex(rest)
		if bounds == nil {
			return adapted, nil
		}
		literal, following := rest[bounds[0]:bounds[1]], rest[bounds[1]:]
		switch {
		case bounds[2] >= 0:
			_, following, _ = bytes.Cut(following, fmt.Appendf(nil, "]%s]", rest[bounds[2]:bounds[3]]))
		case literal[0] == '-':
			copy(literal, "-- ")
		default:
			for _, escape := range escapePattern.FindAllSubmatch(literal, -1) {
				if code, _ := strconv.Atoi(string(escape[1])); code > math.MaxUint8 {
					return nil, fmt.Errorf("%s: the escape sequence %s is too large", chunkName, escape[0])
				}
			}
		}
		rest = following
	}
}

// skipConstantConditions reduces `true and x` and `false or x` to x, as Lua's compiler does.
func skipConstantConditions(node ast.Expr) ast.Expr {
	if logical, isLogical := node.(*ast.LogicalOpExpr); isLogical {
		if isTrue, isConstant := evaluateCondition(logical.Lhs); isConstant && isTrue == (logical.Operator == "and") {
			return skipConstantConditions(logical.Rhs)
		}
	}
	return node
}

func evaluateCondition(node ast.Expr) (isTrue, isConstant bool) {
	switch node := skipConstantConditions(node).(type) {
	case *ast.NilExpr, *ast.FalseExpr:
		return false, true
	case *ast.TrueExpr, *ast.StringExpr:
		return true, true
	case *ast.UnaryNotOpExpr:
		isTrue, isConstant = evaluateCondition(node.Expr)
		return !isTrue, isConstant
	default:
		return true, isNumeral(node)
	}
}

// isNumeral reports whether node is arithmetic on number literals.
func isNumeral(node ast.Expr) bool {
	switch node := node.(type) {
	case *ast.UnaryMinusOpExpr:
		return isNumeral(node.Expr)
	case *ast.ArithmeticOpExpr:
		return isNumeral(node.Lhs) && isNumeral(node.Rhs)
	}
	_, isNumber := node.(*ast.NumberExpr)
	return isNumber
}
