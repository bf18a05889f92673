package redisscript

import (
	"fmt"
	"strconv"

	"github.com/yuin/gopher-lua/ast"
)

// These bound the recursion and the memory of the compiler.
const maxSyntaxDepth, maxFunctionCount = 200, 200

// An instrumenter rewrites a syntax tree to call hooks.
type instrumenter struct {
	depth, functionCount int
	isTooDeep            bool
	// staticBytes is what the table constructors and closures of the current statement allocate.
	staticBytes int
}

// instrumentChunk returns a chunk that takes the hooks as arguments. Their names are not identifiers, so no script can refer to them.
func instrumentChunk(chunk []ast.Stmt) (_ []ast.Stmt, functionCount int, _ error) {
	var rewriter instrumenter
	body := &ast.FunctionExpr{ParList: &ast.ParList{HasVargs: true}, Stmts: rewriter.rewriteBlock(chunk)}
	if rewriter.isTooDeep || rewriter.functionCount > maxFunctionCount {
		return nil, 0, fmt.Errorf("the script has more than %d syntax levels or %d functions", maxSyntaxDepth, maxFunctionCount)
	}
	binding := &ast.LocalAssignStmt{Exprs: []ast.Expr{&ast.Comma3Expr{}}}
	for _, hook := range hooks {
		binding.Names = append(binding.Names, hook.name)
	}
	return []ast.Stmt{binding, &ast.ReturnStmt{Exprs: []ast.Expr{&ast.FuncCallExpr{Func: body, AdjustRet: true}}}}, rewriter.functionCount + 2, nil
}

func copyPosition[Node ast.PositionHolder](node Node, source ast.PositionHolder) Node {
	node.SetLine(source.Line())
	node.SetLastLine(source.LastLine())
	return node
}

func newHookCall(called *hook, source ast.PositionHolder, arguments ...ast.Expr) ast.Expr {
	name := copyPosition(&ast.IdentExpr{Value: called.name}, source)
	return copyPosition(&ast.FuncCallExpr{Func: name, Args: arguments, AdjustRet: !called.isVariadic}, source)
}

// appendCharge appends a statement that charges r.staticBytes.
func (r *instrumenter) appendCharge(block []ast.Stmt, source ast.Stmt) []ast.Stmt {
	if r.staticBytes == 0 {
		return block
	}
	size := &ast.NumberExpr{Value: strconv.Itoa(r.staticBytes)}
	return append(block, copyPosition(&ast.FuncCallStmt{Expr: newHookCall(chargeHook, source, size)}, source))
}

func (r *instrumenter) enterNode() bool {
	r.depth++
	r.isTooDeep = r.isTooDeep || r.depth > maxSyntaxDepth
	return !r.isTooDeep
}

func (r *instrumenter) rewriteBlock(block []ast.Stmt) (rewritten []ast.Stmt) {
	defer func(outerBytes int) { r.depth, r.staticBytes = r.depth-1, outerBytes }(r.staticBytes)
	if !r.enterNode() {
		return nil
	}
	for _, statement := range block {
		r.staticBytes = 0
		if definition, isDefinition := statement.(*ast.FuncDefStmt); isDefinition {
			statement = convertToAssignment(definition)
		}
		r.rewriteStatement(statement)
		rewritten = append(r.appendCharge(rewritten, statement), statement)
	}
	return rewritten
}

func convertToAssignment(definition *ast.FuncDefStmt) ast.Stmt {
	target := definition.Name.Func
	if target == nil {
		target = copyPosition(&ast.AttrGetExpr{Object: definition.Name.Receiver, Key: &ast.StringExpr{Value: definition.Name.Method}}, definition)
		definition.Func.ParList.Names = append([]string{"self"}, definition.Func.ParList.Names...)
	}
	return copyPosition(&ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{definition.Func}}, definition)
}

func (r *instrumenter) rewriteStatement(statement ast.Stmt) {
	switch node := statement.(type) {
	case *ast.AssignStmt:
		r.rewriteAssignment(node)
	case *ast.LocalAssignStmt:
		r.rewriteExpressions(node.Exprs)
	case *ast.FuncCallStmt:
		node.Expr = r.rewriteExpression(node.Expr)
	case *ast.ReturnStmt:
		r.rewriteExpressions(node.Exprs)
	case *ast.DoBlockStmt:
		node.Stmts = r.rewriteBlock(node.Stmts)
	case *ast.IfStmt:
		node.Condition, node.Then, node.Else = r.rewriteExpression(node.Condition), r.rewriteBlock(node.Then), r.rewriteBlock(node.Else)
	case *ast.WhileStmt:
		node.Condition = r.rewriteExpression(node.Condition)
		node.Stmts = append(r.appendCharge(nil, node), r.rewriteBlock(node.Stmts)...)
	case *ast.RepeatStmt:
		node.Condition = r.rewriteExpression(node.Condition)
		node.Stmts = append(r.appendCharge(nil, node), r.rewriteBlock(node.Stmts)...)
	case *ast.NumberForStmt:
		node.Init, node.Limit, node.Step = r.rewriteOperand(node.Init), r.rewriteOperand(node.Limit), r.rewriteOperand(node.Step)
		node.Stmts = r.rewriteBlock(node.Stmts)
	case *ast.GenericForStmt:
		r.rewriteExpressions(node.Exprs)
		node.Stmts = r.rewriteBlock(node.Stmts)
	}
}

func (r *instrumenter) rewriteAssignment(node *ast.AssignStmt) {
	r.rewriteExpressions(node.Lhs)
	r.rewriteExpressions(node.Rhs)
	for _, target := range node.Lhs {
		if field, isField := target.(*ast.AttrGetExpr); isField {
			field.Object, field.Key = newHookCall(storeHook, field, field.Object, field.Key), &ast.StringExpr{}
		}
	}
	// gopher-lua would assign a local variable before it evaluates the next value, as in `a, b = b, a`.
	if len(node.Rhs) > 1 {
		node.Rhs = []ast.Expr{newHookCall(identityHook, node, node.Rhs...)}
	}
}

func (r *instrumenter) rewriteExpressions(expressions []ast.Expr) {
	for index, expression := range expressions {
		expressions[index] = r.rewriteExpression(expression)
	}
}

// rewriteOperand rewrites an expression that is converted to a number. gopher-lua's own conversion reads "010" as octal.
func (r *instrumenter) rewriteOperand(expression ast.Expr) ast.Expr {
	switch expression.(type) {
	case nil, *ast.NumberExpr, *ast.ArithmeticOpExpr, *ast.UnaryLenOpExpr, *ast.UnaryMinusOpExpr:
		return r.rewriteExpression(expression)
	}
	return newHookCall(numberHook, expression, r.rewriteExpression(expression))
}

func (r *instrumenter) rewriteExpression(expression ast.Expr) ast.Expr {
	defer func() { r.depth-- }()
	if !r.enterNode() {
		return expression
	}
	switch node := expression.(type) {
	case *ast.NumberExpr:
		if value, isNumber := parseNumber(node.Value); isNumber {
			node.Value = strconv.FormatFloat(value, 'e', -1, 64)
		}
	case *ast.AttrGetExpr:
		node.Object, node.Key = r.rewriteExpression(node.Object), r.rewriteExpression(node.Key)
	case *ast.FuncCallExpr:
		node.Func, node.Receiver = r.rewriteExpression(node.Func), r.rewriteExpression(node.Receiver)
		r.rewriteExpressions(node.Args)
	case *ast.LogicalOpExpr:
		node.Lhs, node.Rhs = r.rewriteExpression(node.Lhs), r.rewriteExpression(node.Rhs)
	case *ast.RelationalOpExpr:
		node.Lhs, node.Rhs = r.rewriteExpression(node.Lhs), r.rewriteExpression(node.Rhs)
	case *ast.ArithmeticOpExpr:
		node.Lhs, node.Rhs = r.rewriteOperand(node.Lhs), r.rewriteOperand(node.Rhs)
	case *ast.UnaryMinusOpExpr:
		node.Expr = r.rewriteOperand(node.Expr)
	case *ast.UnaryNotOpExpr:
		node.Expr = r.rewriteExpression(node.Expr)
	case *ast.UnaryLenOpExpr:
		node.Expr = r.rewriteExpression(node.Expr)
	case *ast.FunctionExpr:
		node.Stmts = r.rewriteBlock(node.Stmts)
		r.staticBytes += closureBytes
		r.functionCount++
	case *ast.TableExpr:
		r.rewriteConstructor(node)
	case *ast.StringConcatOpExpr:
		return r.rewriteConcatenation(node)
	}
	return expression
}

// findAdjustment returns nil unless expression can have several values, and then the flag that limits it to one.
func findAdjustment(expression ast.Expr) *bool {
	switch node := expression.(type) {
	case *ast.FuncCallExpr:
		return &node.AdjustRet
	case *ast.Comma3Expr:
		return &node.AdjustRet
	}
	return nil
}

func (r *instrumenter) rewriteConcatenation(node *ast.StringConcatOpExpr) ast.Expr {
	var operands []ast.Expr
	var last ast.Expr
	for next := node; next != nil; next, _ = last.(*ast.StringConcatOpExpr) {
		operands, last = append(operands, next.Lhs), next.Rhs
	}
	if isAdjusted := findAdjustment(last); isAdjusted != nil {
		*isAdjusted = true
	}
	operands = append(operands, last)
	r.rewriteExpressions(operands)
	return newHookCall(concatenateHook, node, operands...)
}

func (r *instrumenter) rewriteConstructor(node *ast.TableExpr) {
	r.staticBytes += tableBytes + len(node.Fields)*entryBytes
	for index, field := range node.Fields {
		field.Key, field.Value = r.rewriteExpression(field.Key), r.rewriteExpression(field.Value)
		switch field.Key.(type) {
		case *ast.StringExpr:
			r.staticBytes += entryBytes
		case nil:
			if index == len(node.Fields)-1 && findAdjustment(field.Value) != nil {
				field.Value = newHookCall(elementsHook, node, field.Value)
			}
		default:
			field.Key = newHookCall(keyHook, node, field.Key)
		}
	}
}
