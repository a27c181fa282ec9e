package hrana

import (
	"context"
	"slices"
)

// A batch is statements that each run only if a condition on the earlier ones holds.
// Clients build a transaction from one, with a ROLLBACK for when a step has failed.
type batch struct {
	Steps []struct {
		Condition *condition `json:"condition"`
		Statement statement  `json:"stmt"`
	} `json:"steps"`
}

// A batchResult has, for each step, a result, an error, or neither if it was skipped.
type batchResult struct {
	StepResults []*statementResult `json:"step_results"`
	StepErrors  []*failure         `json:"step_errors"`
}

type condition struct {
	Type string      `json:"type"`
	Step int         `json:"step"`  // for ok and error
	Not  *condition  `json:"cond"`  // for not
	All  []condition `json:"conds"` // for and and or
}

// check refuses a condition that makes no sense for the step with that number.
func (c *condition) check(step int) error {
	switch c.Type {
	case "ok", "error":
		if c.Step < 0 || c.Step >= step {
			return violation("step %d has a condition on step %d, which does not come before it", step, c.Step)
		}
	case "not":
		if c.Not == nil {
			return violation("a condition of the type not needs cond")
		}
		return c.Not.check(step)
	case "and", "or":
		for i := range c.All {
			if err := c.All[i].check(step); err != nil {
				return err
			}
		}
	case "is_autocommit":
	default:
		return violation("there is no condition of the type %.40q", c.Type)
	}
	return nil
}

func (c *condition) holds(sofar *batchResult, autocommit bool) bool {
	switch c.Type {
	case "ok":
		return sofar.StepResults[c.Step] != nil
	case "error":
		return sofar.StepErrors[c.Step] != nil
	case "not":
		return !c.Not.holds(sofar, autocommit)
	case "and":
		return !slices.ContainsFunc(c.All, func(part condition) bool { return !part.holds(sofar, autocommit) })
	case "or":
		return slices.ContainsFunc(c.All, func(part condition) bool { return part.holds(sofar, autocommit) })
	}
	return autocommit
}

func (st *stream) runBatch(ctx context.Context, b batch) (*batchResult, error) {
	for i, step := range b.Steps {
		if step.Condition == nil {
			continue
		}
		if err := step.Condition.check(i); err != nil {
			return nil, err
		}
	}
	result := &batchResult{make([]*statementResult, len(b.Steps)), make([]*failure, len(b.Steps))}
	for i, step := range b.Steps {
		if step.Condition != nil && !step.Condition.holds(result, !st.session.InTransaction()) {
			continue
		}
		done, err := st.execute(ctx, step.Statement)
		if err != nil {
			result.StepErrors[i] = failureOf(err)
		}
		result.StepResults[i] = done
	}
	return result, nil
}
