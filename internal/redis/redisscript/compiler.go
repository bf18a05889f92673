package redisscript

import (
	"fmt"
	"slices"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
)

const (
	maxSyntaxDepth, maxFunctionCount, maxLocalCount = 200, 200, 200
	// nodeBytes covers the closures of one node of the syntax tree.
	nodeBytes = 160
)

type (
	// A statement leaves nothing on execution.stack, except for the values of flowReturn or flowTailCall.
	statement  func(*frame) flow
	expression func(*frame) lua.LValue
	// A valueList pushes its values on execution.stack.
	valueList func(*frame)
)

// A flow is the way in which a statement ends.
type flow int

const (
	flowNext flow = iota
	flowBreak
	flowReturn
	// flowTailCall leaves a Lua function and its arguments.
	flowTailCall
)

// A prototype is the compiled code of a Lua function.
type prototype struct {
	parameters []*variable
	isVariadic bool
	// argumentTable is Lua 5.1's implicit `arg`, or nil. It has a table only if the function does not use `...`.
	argumentTable *variable
	usesVarargs   bool
	slotCount     int
	// captures find the upvalues in the frame that creates a closure.
	captures []func(*frame) *cell
	body     statement
}

// A frame has the variables of one call of a Lua function.
type frame struct {
	*execution
	slots, varargs []lua.LValue
	upvalues       []*cell
}

// A cell holds a local variable that closures share. It is a lua.LValue only to fit in frame.slots.
type cell struct{ lua.LValue }

// A variable is a local one. Its flags are final only once its function has been compiled.
type variable struct {
	name               string
	slot               int
	isUsed, isCaptured bool
}

// declare starts a new instance of v, as in each iteration of a loop.
func (v *variable) declare(f *frame, value lua.LValue) {
	if v.isCaptured {
		value = &cell{value}
	}
	f.slots[v.slot] = value
}

func (v *variable) getAddress(f *frame) *lua.LValue {
	if v.isCaptured {
		return &f.slots[v.slot].(*cell).LValue
	}
	return &f.slots[v.slot]
}

// declareAll takes the values of locals from the stack, from base on.
func (f *frame) declareAll(locals []*variable, base int) {
	for offset, local := range locals {
		local.declare(f, f.peekValue(base+offset))
	}
}

// A compilation is the state that the functions of one script share.
type compilation struct {
	depth, nodeCount, functionCount int
	// err is the first error. The code is invalid if it is set.
	err error
}

// A compiler builds one prototype. Its closures must not refer to it or to the syntax tree, whose memory nothing charges for.
type compiler struct {
	*compilation
	*prototype
	parent                *compiler
	locals                []*variable
	upvalueNames          []string
	startDepth, loopDepth int
}

func compileChunk(chunk []ast.Stmt) (_ *prototype, sizeBytes int, _ error) {
	c := &compiler{compilation: &compilation{}, prototype: &prototype{isVariadic: true}}
	c.body = c.compileBlock(chunk)
	return c.prototype, c.nodeCount * nodeBytes, c.err
}

func (c *compiler) reportError(node ast.PositionHolder, format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("%s:%d: %s", chunkName, node.Line(), fmt.Sprintf(format, arguments...))
	}
}

// enterNode reports whether node is to be compiled. leaveNode must follow in either case.
func (c *compiler) enterNode(node ast.PositionHolder) bool {
	if c.depth, c.nodeCount = c.depth+1, c.nodeCount+1; c.depth > maxSyntaxDepth {
		c.reportError(node, "the script has more than %d syntax levels", maxSyntaxDepth)
	}
	return c.err == nil
}

func (c *compiler) leaveNode() { c.depth-- }

func (c *compiler) getPosition(node ast.PositionHolder) position {
	return position{line: int32(node.Line()), depth: int32(c.depth - c.startDepth)}
}

func (c *compiler) compileFunction(node *ast.FunctionExpr, implicitParameters ...string) expression {
	if c.functionCount++; c.functionCount > maxFunctionCount {
		c.reportError(node, "the script has more than %d functions", maxFunctionCount)
	}
	compiled := &prototype{isVariadic: node.ParList.HasVargs}
	inner := &compiler{compilation: c.compilation, prototype: compiled, parent: c, startDepth: c.depth}
	compiled.parameters = inner.declareLocals(node, slices.Concat(implicitParameters, node.ParList.Names)...)
	if compiled.isVariadic {
		compiled.argumentTable = inner.declareLocals(node, "arg")[0]
	}
	compiled.body = inner.compileBlock(node.Stmts)
	c.nodeCount += 1 + len(compiled.captures)
	return func(f *frame) lua.LValue {
		f.chargeAllocation(closureBytes + len(compiled.captures)*upvalueBytes)
		created := &function{prototype: compiled, upvalues: make([]*cell, len(compiled.captures))}
		for index, capture := range compiled.captures {
			created.upvalues[index] = capture(f)
		}
		return created
	}
}

func (c *compiler) declareLocals(node ast.PositionHolder, names ...string) []*variable {
	declared := make([]*variable, len(names))
	for index, name := range names {
		declared[index] = &variable{name: name, slot: len(c.locals) + index}
	}
	c.locals, c.nodeCount = append(c.locals, declared...), c.nodeCount+len(names)
	if c.slotCount = max(c.slotCount, len(c.locals)); c.slotCount > maxLocalCount {
		c.reportError(node, "a function has more than %d local variables", maxLocalCount)
	}
	return declared
}

// closeScope removes the variables after the first localCount.
func (c *compiler) closeScope(localCount int) { c.locals = c.locals[:localCount] }

// findLocal returns nil unless node is a local variable of the current function.
func (c *compiler) findLocal(node ast.Expr) *variable {
	if identifier, isIdentifier := skipConstantConditions(node).(*ast.IdentExpr); isIdentifier {
		for _, local := range slices.Backward(c.locals) {
			if local.name == identifier.Value {
				local.isUsed = true
				return local
			}
		}
	}
	return nil
}

// findUpvalue returns the index in frame.upvalues, or -1 for a global variable.
func (c *compiler) findUpvalue(node *ast.IdentExpr) int {
	if index := slices.Index(c.upvalueNames, node.Value); index >= 0 || c.parent == nil {
		return index
	}
	if local := c.parent.findLocal(node); local != nil {
		local.isCaptured = true
		c.captures = append(c.captures, func(f *frame) *cell { return f.slots[local.slot].(*cell) })
	} else if index := c.parent.findUpvalue(node); index >= 0 {
		c.captures = append(c.captures, func(f *frame) *cell { return f.upvalues[index] })
	} else {
		return -1
	}
	c.upvalueNames = append(c.upvalueNames, node.Value)
	return len(c.captures) - 1
}
