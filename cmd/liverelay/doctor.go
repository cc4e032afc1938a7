package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/liverelay/liverelay/internal/node/doctor"
)

type doctorCommand struct {
	nodeFlags
}

func (c *doctorCommand) Run(ctx context.Context) error {
	configuration, credentials, err := c.loadNode()
	if err != nil {
		return err
	}
	results, errorCount := doctor.RunChecks(ctx, c.Role, configuration, credentials), 0
	for _, result := range results {
		fmt.Printf("%-8s %s\n", result.Severity, strings.TrimSuffix(result.Subject+": "+result.Message, ": "))
		if result.Severity == doctor.SeverityError {
			errorCount++
		}
	}
	if errorCount > 0 {
		return fmt.Errorf("%d of %d checks failed", errorCount, len(results))
	}
	return nil
}
