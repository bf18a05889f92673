package redisscript

import (
	"math/bits"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
)

// elementsPerFlush is the number of a constructor's elements that Lua stores at once, over any keyed fields with their indexes.
const elementsPerFlush = 50

func newConstant(value lua.LValue) expression {
	return func(*frame) lua.LValue { return value }
}

func (c *compiler) compileExpression(node ast.Expr) expression {
	defer c.leaveNode()
	if !c.enterNode(node) {
		return nil
	}
	switch node := node.(type) {
	case *ast.NilExpr:
		return newConstant(lua.LNil)
	case *ast.TrueExpr:
		return newConstant(lua.LTrue)
	case *ast.FalseExpr:
		return newConstant(lua.LFalse)
	case *ast.StringExpr:
		return newConstant(lua.LString(node.Value))
	case *ast.NumberExpr:
		value, isNumber := parseNumber(node.Value)
		if !isNumber {
			c.reportError(node, "malformed number %.64q", node.Value)
		}
		return newConstant(lua.LNumber(value))
	case *ast.Comma3Expr:
		c.markVarargsUsed(node)
		return func(f *frame) lua.LValue { return getValueOrNil(f.varargs, 0) }
	case *ast.IdentExpr:
		return c.compileVariableLoad(node)
	case *ast.FuncCallExpr:
		return c.compileCall(node)
	case *ast.FunctionExpr:
		return c.compileFunction(node)
	case *ast.TableExpr:
		return c.compileConstructor(node)
	case *ast.LogicalOpExpr:
		getLeft, getRight, isOr := c.compileExpression(node.Lhs), c.compileExpression(node.Rhs), node.Operator == "or"
		return func(f *frame) lua.LValue {
			if left := getLeft(f); lua.LVAsBool(left) == isOr {
				return left
			}
			return getRight(f)
		}
	case *ast.AttrGetExpr:
		return c.compileOperands(node, node.Object, node.Key, (*execution).loadValue)
	case *ast.RelationalOpExpr:
		return c.compileOperands(node, node.Lhs, node.Rhs, binaryOperators[node.Operator])
	case *ast.ArithmeticOpExpr:
		return c.compileOperands(node, node.Lhs, node.Rhs, binaryOperators[node.Operator])
	case *ast.UnaryMinusOpExpr:
		return c.compileOperand(node, node.Expr, func(e *execution, operand lua.LValue) lua.LValue { return negation(e, operand, operand) })
	case *ast.UnaryNotOpExpr:
		return c.compileOperand(node, node.Expr, func(_ *execution, operand lua.LValue) lua.LValue { return lua.LBool(lua.LVIsFalse(operand)) })
	case *ast.UnaryLenOpExpr:
		return c.compileOperand(node, node.Expr, (*execution).measureLength)
	default:
		return c.compileConcatenation(node.(*ast.StringConcatOpExpr))
	}
}

func (c *compiler) markVarargsUsed(node ast.Expr) {
	if c.usesVarargs = true; !c.isVariadic {
		c.reportError(node, "cannot use '...' outside a vararg function")
	}
}

func (c *compiler) compileVariableLoad(node *ast.IdentExpr) expression {
	if local := c.findLocal(node); local != nil {
		return func(f *frame) lua.LValue { return *local.getAddress(f) }
	}
	if index := c.findUpvalue(node); index >= 0 {
		return func(f *frame) lua.LValue { return f.upvalues[index].LValue }
	}
	name, at := lua.LValue(lua.LString(node.Value)), c.getPosition(node)
	return func(f *frame) lua.LValue {
		f.setPosition(at)
		return f.loadValue(f.globals, name)
	}
}

func (c *compiler) compileOperand(node, operandNode ast.Expr, apply func(*execution, lua.LValue) lua.LValue) expression {
	getOperand, at := c.compileExpression(operandNode), c.getPosition(node)
	return func(f *frame) lua.LValue {
		operand := getOperand(f)
		f.setPosition(at)
		return apply(f.execution, operand)
	}
}

// compileOperands reads a local variable on the left last, because Lua's instruction refers to its register. So `n + f()` has the n that f assigns.
func (c *compiler) compileOperands(node, leftNode, rightNode ast.Expr, apply binaryOperator) expression {
	getLeft, getRight, at := c.compileExpression(leftNode), c.compileExpression(rightNode), c.getPosition(node)
	if c.findLocal(leftNode) != nil {
		return func(f *frame) lua.LValue {
			right := getRight(f)
			f.setPosition(at)
			return apply(f.execution, getLeft(f), right)
		}
	}
	return func(f *frame) lua.LValue {
		left, right := getLeft(f), getRight(f)
		f.setPosition(at)
		return apply(f.execution, left, right)
	}
}

func (c *compiler) compileConcatenation(node *ast.StringConcatOpExpr) expression {
	var operands []expression
	var last ast.Expr
	for next := node; next != nil; next, _ = last.(*ast.StringConcatOpExpr) {
		operands, last = append(operands, c.compileExpression(next.Lhs)), next.Rhs
	}
	pushOperands, at := newValueList(append(operands, c.compileExpression(last)), nil), c.getPosition(node)
	return func(f *frame) lua.LValue {
		base := len(f.stack)
		pushOperands(f)
		f.setPosition(at)
		result := f.concatenateOperands(f.stack[base:])
		f.stack = f.stack[:base]
		return result
	}
}

// isOpenCall reports whether node is a call that no parentheses limit to one result.
func isOpenCall(node ast.Expr) bool {
	call, isCall := node.(*ast.FuncCallExpr)
	return isCall && !call.AdjustRet
}

func hasMultipleValues(node ast.Expr) bool {
	varargs, isVarargs := node.(*ast.Comma3Expr)
	return isVarargs && !varargs.AdjustRet || isOpenCall(node)
}

// compileMultipleValues requires hasMultipleValues(node).
func (c *compiler) compileMultipleValues(node ast.Expr) valueList {
	defer c.leaveNode()
	if !c.enterNode(node) {
		return nil
	}
	if call, isCall := node.(*ast.FuncCallExpr); isCall {
		pushOperands := c.compileCallOperands(call)
		return func(f *frame) {
			base := len(f.stack)
			pushOperands(f)
			f.callAt(base)
		}
	}
	c.markVarargsUsed(node)
	return func(f *frame) { f.pushResults(f.varargs...) }
}

func (c *compiler) compileValueList(nodes []ast.Expr) valueList {
	var singles []expression
	for index, node := range nodes {
		if index == len(nodes)-1 && hasMultipleValues(node) {
			return newValueList(singles, c.compileMultipleValues(node))
		}
		singles = append(singles, c.compileExpression(node))
	}
	return newValueList(singles, nil)
}

// newValueList returns the list of singles and then the values of pushRest, which may be nil.
func newValueList(singles []expression, pushRest valueList) valueList {
	if len(singles) == 0 && pushRest != nil {
		return pushRest
	}
	return func(f *frame) {
		for _, getValue := range singles {
			f.pushValue(getValue(f))
		}
		if pushRest != nil {
			pushRest(f)
		}
	}
}

func (c *compiler) compileCall(node *ast.FuncCallExpr) expression {
	pushOperands := c.compileCallOperands(node)
	return func(f *frame) lua.LValue {
		base := len(f.stack)
		pushOperands(f)
		f.callAt(base)
		return f.popFirst(base)
	}
}

// compileCallOperands returns the list of the callee and its arguments, which also sets the position for callAt.
func (c *compiler) compileCallOperands(node *ast.FuncCallExpr) valueList {
	at := c.getPosition(node)
	if node.Func != nil {
		getCallee, pushArguments := c.compileExpression(node.Func), c.compileValueList(node.Args)
		return func(f *frame) {
			f.pushValue(getCallee(f))
			pushArguments(f)
			f.setPosition(at)
		}
	}
	getReceiver, method, pushArguments := c.compileExpression(node.Receiver), lua.LValue(lua.LString(node.Method)), c.compileValueList(node.Args)
	return func(f *frame) {
		receiver := getReceiver(f)
		f.setPosition(at)
		f.pushResults(f.loadValue(receiver, method), receiver)
		pushArguments(f)
		f.setPosition(at)
	}
}

// roundSizeHint rounds count up to four significant bits, which is the precision of the sizes in Lua's instruction for a new table.
func roundSizeHint(count int) int {
	unit := 1 << max(bits.Len(uint(count))-4, 0)
	return (count + unit - 1) / unit * unit
}

// A constructorField pushes an element, or else stores a keyed field.
type constructorField struct {
	getKey, getValue expression
	// isKeyLocal means that the key is read last, as in compileOperands.
	isKeyLocal bool
}

func (c *compiler) compileConstructor(node *ast.TableExpr) expression {
	var fields []constructorField
	var pushRest valueList
	keyedCount := 0
	for index, field := range node.Fields {
		switch {
		case field.Key != nil:
			fields, keyedCount = append(fields, constructorField{c.compileExpression(field.Key), c.compileExpression(field.Value), c.findLocal(field.Key) != nil}), keyedCount+1
		case index == len(node.Fields)-1 && hasMultipleValues(field.Value):
			pushRest = c.compileMultipleValues(field.Value)
		default:
			fields = append(fields, constructorField{getValue: c.compileExpression(field.Value)})
		}
	}
	arraySize, entryCount, at := roundSizeHint(len(fields)-keyedCount), roundSizeHint(keyedCount), c.getPosition(node)
	return func(f *frame) lua.LValue {
		// Each keyed field is charged for once it has a value.
		f.chargeAllocation(tableBytes + (len(fields)-keyedCount)*entryBytes + keyedCount*emptyEntryBytes)
		created, base, storedCount := newTable(arraySize, entryCount), len(f.stack), 0
		for _, field := range fields {
			if field.getKey != nil {
				f.storeField(created, field, at)
			} else if f.pushValue(field.getValue(f)); len(f.stack)-base == elementsPerFlush {
				storedCount = f.flushElements(created, base, storedCount)
			}
		}
		if top := len(f.stack); pushRest != nil {
			pushRest(f)
			f.chargeAllocation((len(f.stack) - top) * entryBytes)
		}
		f.flushElements(created, base, storedCount)
		return created
	}
}

func (f *frame) storeField(created *table, field constructorField, at position) {
	key, value := field.getKey(f), field.getValue(f)
	if field.isKeyLocal {
		key = field.getKey(f)
	}
	f.setPosition(at)
	f.storeRaw(created, key, value)
}

// flushElements moves the stack from base on to created, after storedCount elements. It returns their new count.
func (e *execution) flushElements(created *table, base, storedCount int) int {
	count := storedCount + len(e.stack) - base
	if count > len(created.array) {
		created.resize(count, len(created.nodes))
	}
	copy(created.array[storedCount:], e.stack[base:])
	e.stack = e.stack[:base]
	return count
}
