package main

import (
	"fmt"
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
)

type test struct {
	name string
	// isExclusive is false for a test that calls Parallel, and has no parallel subtests. Only such tests share their cores.
	isExclusive bool
}

type packageSource struct {
	tests []test
	// releaseCommits are the values of the constants whose names end in "ReleaseCommit".
	releaseCommits []string
}

// parsePackage reads the test files of directory that this platform builds.
func parsePackage(directory string) (source packageSource, err error) {
	testPackage, err := build.ImportDir(directory, 0)
	if err != nil {
		return source, fmt.Errorf("read the tests (run this from the repository's root): %w", err)
	}
	for _, name := range slices.Concat(testPackage.TestGoFiles, testPackage.XTestGoFiles) {
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(directory, name), nil, parser.SkipObjectResolution)
		if err != nil {
			return source, err
		}
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.FuncDecl:
				if name := node.Name.Name; node.Recv == nil && strings.HasPrefix(name, "Test") && name != "TestMain" {
					source.tests = append(source.tests, test{name: name, isExclusive: needsOwnCores(node.Body)})
				}
			case *ast.ValueSpec:
				for index, value := range node.Values {
					if literal, isLiteral := value.(*ast.BasicLit); isLiteral && strings.HasSuffix(node.Names[index].Name, "ReleaseCommit") {
						source.releaseCommits = append(source.releaseCommits, strings.Trim(literal.Value, `"`))
					}
				}
			}
		}
	}
	return source, nil
}

func needsOwnCores(body *ast.BlockStmt) bool {
	callCount := 0
	for node := range ast.Preorder(body) {
		if statement, isStatement := node.(ast.Stmt); isStatement && isParallelCall(statement) {
			callCount++
		}
	}
	return callCount != 1 || !slices.ContainsFunc(body.List, isParallelCall)
}

func isParallelCall(statement ast.Stmt) bool {
	expression, isExpression := statement.(*ast.ExprStmt)
	if !isExpression {
		return false
	}
	call, isCall := expression.X.(*ast.CallExpr)
	if !isCall {
		return false
	}
	selector, isSelector := call.Fun.(*ast.SelectorExpr)
	return isSelector && selector.Sel.Name == "Parallel"
}
