package redisscript

import (
	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
)

func (c *compiler) compileBlock(nodes []ast.Stmt) statement {
	defer c.closeScope(len(c.locals))
	return c.compileStatements(nodes)
}

// compileStatements leaves the variables of nodes in scope.
func (c *compiler) compileStatements(nodes []ast.Stmt) statement {
	statements := make([]statement, len(nodes))
	for index, node := range nodes {
		statements[index] = c.compileStatement(node)
	}
	return func(f *frame) flow {
		for _, run := range statements {
			if result := run(f); result != flowNext {
				return result
			}
		}
		return flowNext
	}
}

func (c *compiler) compileStatement(node ast.Stmt) statement {
	defer c.leaveNode()
	if !c.enterNode(node) {
		return nil
	}
	switch node := node.(type) {
	case *ast.LocalAssignStmt:
		return c.compileDeclaration(node)
	case *ast.AssignStmt:
		return c.compileAssignment(node.Lhs, c.compileValueList(node.Rhs))
	case *ast.FuncDefStmt:
		return c.compileDefinition(node)
	case *ast.FuncCallStmt:
		call := c.compileCall(node.Expr.(*ast.FuncCallExpr))
		return func(f *frame) flow {
			call(f)
			return flowNext
		}
	case *ast.DoBlockStmt:
		return c.compileBlock(node.Stmts)
	case *ast.IfStmt:
		return c.compileIf(node)
	case *ast.WhileStmt:
		return c.compileWhile(node)
	case *ast.RepeatStmt:
		return c.compileRepeat(node)
	case *ast.NumberForStmt:
		return c.compileNumericFor(node)
	case *ast.GenericForStmt:
		return c.compileGenericFor(node)
	case *ast.ReturnStmt:
		return c.compileReturn(node)
	case *ast.BreakStmt:
		if c.loopDepth == 0 {
			c.reportError(node, "no loop to break")
		}
		return func(*frame) flow { return flowBreak }
	}
	c.reportError(node, "Lua 5.1 has no goto and no labels")
	return nil
}

func (c *compiler) compileDeclaration(node *ast.LocalAssignStmt) statement {
	// The parser sets the last line only for `local function`, whose name is in scope in its body.
	if node.LastLine() != 0 {
		local := c.declareLocals(node, node.Names...)[0]
		create := c.compileExpression(node.Exprs[0])
		return func(f *frame) flow {
			local.declare(f, lua.LNil)
			*local.getAddress(f) = create(f)
			return flowNext
		}
	}
	pushValues := c.compileValueList(node.Exprs)
	locals := c.declareLocals(node, node.Names...)
	return func(f *frame) flow {
		base := len(f.stack)
		pushValues(f)
		f.declareAll(locals, base)
		f.stack = f.stack[:base]
		return flowNext
	}
}

func (c *compiler) compileDefinition(node *ast.FuncDefStmt) statement {
	target, implicitParameters := node.Name.Func, []string(nil)
	if target == nil {
		target, implicitParameters = &ast.AttrGetExpr{Object: node.Name.Receiver, Key: &ast.StringExpr{Value: node.Name.Method}}, []string{"self"}
		target.SetLine(node.Line())
	}
	create := c.compileFunction(node.Func, implicitParameters...)
	return c.compileAssignment([]ast.Expr{target}, func(f *frame) { f.pushValue(create(f)) })
}

// A store assigns value to one target. The operands of its statement's targets are on the stack from base on.
type store func(f *frame, base int, value lua.LValue)

func (c *compiler) compileAssignment(targets []ast.Expr, pushValues valueList) statement {
	var operands []expression
	assigned := map[*variable]bool{}
	for _, target := range targets {
		assigned[c.findLocal(target)] = true
	}
	// As in compileOperands, Lua reads a local variable last. It copies only one that the statement assigns.
	compileOperand := func(node ast.Expr) func(f *frame, base int) lua.LValue {
		if local := c.findLocal(node); local != nil && !assigned[local] {
			return func(f *frame, _ int) lua.LValue { return *local.getAddress(f) }
		}
		offset := len(operands)
		operands = append(operands, c.compileExpression(node))
		return func(f *frame, base int) lua.LValue { return f.stack[base+offset] }
	}
	stores := make([]store, len(targets))
	for index, target := range targets {
		if field, isField := target.(*ast.AttrGetExpr); isField {
			getObject, getKey, at := compileOperand(field.Object), compileOperand(field.Key), c.getPosition(field)
			stores[index] = func(f *frame, base int, value lua.LValue) {
				f.setPosition(at)
				f.storeValue(getObject(f, base), getKey(f, base), value)
			}
		} else {
			stores[index] = c.compileVariableStore(target.(*ast.IdentExpr))
		}
	}
	c.nodeCount += len(targets)
	pushOperands := newValueList(operands, pushValues)
	operandCount := len(operands)
	return func(f *frame) flow {
		base := len(f.stack)
		pushOperands(f)
		for index := len(stores) - 1; index >= 0; index-- {
			stores[index](f, base, f.peekValue(base+operandCount+index))
		}
		f.stack = f.stack[:base]
		return flowNext
	}
}

func (c *compiler) compileVariableStore(node *ast.IdentExpr) store {
	if local := c.findLocal(node); local != nil {
		return func(f *frame, _ int, value lua.LValue) { *local.getAddress(f) = value }
	}
	if index := c.findUpvalue(node); index >= 0 {
		return func(f *frame, _ int, value lua.LValue) { f.upvalues[index].LValue = value }
	}
	name, at := lua.LValue(lua.LString(node.Value)), c.getPosition(node)
	return func(f *frame, _ int, value lua.LValue) {
		f.setPosition(at)
		f.storeValue(f.globals, name, value)
	}
}

// compileIf flattens the parser's nested form of elseif, so that a long chain is one syntax level.
func (c *compiler) compileIf(node *ast.IfStmt) statement {
	var conditions []expression
	var branches []statement
	rest := []ast.Stmt{node}
	for len(rest) == 1 {
		branch, isBranch := rest[0].(*ast.IfStmt)
		if !isBranch {
			break
		}
		conditions, branches, rest = append(conditions, c.compileExpression(branch.Condition)), append(branches, c.compileBlock(branch.Then)), branch.Else
	}
	otherwise := c.compileBlock(rest)
	return func(f *frame) flow {
		for index, condition := range conditions {
			if lua.LVAsBool(condition(f)) {
				return branches[index](f)
			}
		}
		return otherwise(f)
	}
}

// compileIteration returns a function that runs the body of a loop once. If the loop is done, result is its flow.
func (c *compiler) compileIteration(nodes []ast.Stmt) func(*frame) (result flow, isDone bool) {
	c.loopDepth++
	body := c.compileStatements(nodes)
	c.loopDepth--
	return func(f *frame) (flow, bool) {
		f.checkCancellation()
		if result := body(f); result != flowBreak {
			return result, result != flowNext
		}
		return flowNext, true
	}
}

func (c *compiler) compileWhile(node *ast.WhileStmt) statement {
	defer c.closeScope(len(c.locals))
	condition, iterate := c.compileExpression(node.Condition), c.compileIteration(node.Stmts)
	return func(f *frame) flow {
		for lua.LVAsBool(condition(f)) {
			if result, isDone := iterate(f); isDone {
				return result
			}
		}
		return flowNext
	}
}

func (c *compiler) compileRepeat(node *ast.RepeatStmt) statement {
	defer c.closeScope(len(c.locals))
	iterate, condition := c.compileIteration(node.Stmts), c.compileExpression(node.Condition)
	return func(f *frame) flow {
		for {
			if result, isDone := iterate(f); isDone || lua.LVAsBool(condition(f)) {
				return result
			}
		}
	}
}

func (c *compiler) compileNumericFor(node *ast.NumberForStmt) statement {
	defer c.closeScope(len(c.locals))
	getFirst, getLimit, getStep, at := c.compileExpression(node.Init), c.compileExpression(node.Limit), newConstant(lua.LNumber(1)), c.getPosition(node)
	if node.Step != nil {
		getStep = c.compileExpression(node.Step)
	}
	local, iterate := c.declareLocals(node, node.Name)[0], c.compileIteration(node.Stmts)
	return func(f *frame) flow {
		first, hasFirst := convertToNumber(getFirst(f))
		limit, hasLimit := convertToNumber(getLimit(f))
		step, hasStep := convertToNumber(getStep(f))
		if f.setPosition(at); !hasFirst || !hasLimit || !hasStep {
			f.raiseError("'for' initial value, limit and step must be numbers")
		}
		// Lua subtracts the step before the first iteration adds it, which can round.
		for index, isAscending := first-step+step, step > 0; isAscending && index <= limit || !isAscending && limit <= index; index += step {
			local.declare(f, lua.LNumber(index))
			if result, isDone := iterate(f); isDone {
				return result
			}
		}
		return flowNext
	}
}

func (c *compiler) compileGenericFor(node *ast.GenericForStmt) statement {
	defer c.closeScope(len(c.locals))
	pushValues, at := c.compileValueList(node.Exprs), c.getPosition(node)
	locals, iterate := c.declareLocals(node, node.Names...), c.compileIteration(node.Stmts)
	return func(f *frame) flow {
		base := len(f.stack)
		pushValues(f)
		for iterator, subject, control := f.peekValue(base), f.peekValue(base+1), f.peekValue(base+2); ; {
			f.stack = append(f.stack[:base], iterator, subject, control)
			f.setPosition(at)
			f.callAt(base)
			f.declareAll(locals, base)
			if control = f.popFirst(base); control == lua.LNil {
				return flowNext
			}
			if result, isDone := iterate(f); isDone {
				return result
			}
		}
	}
}

func (c *compiler) compileReturn(node *ast.ReturnStmt) statement {
	if len(node.Exprs) != 1 || !isOpenCall(node.Exprs[0]) {
		pushValues := c.compileValueList(node.Exprs)
		return func(f *frame) flow {
			pushValues(f)
			return flowReturn
		}
	}
	pushOperands := c.compileCallOperands(node.Exprs[0].(*ast.FuncCallExpr))
	return func(f *frame) flow {
		base := len(f.stack)
		if pushOperands(f); f.resolveCallee(base).prototype != nil {
			return flowTailCall
		}
		// The errors of a builtin have the line of this function.
		f.callAt(base)
		return flowReturn
	}
}
