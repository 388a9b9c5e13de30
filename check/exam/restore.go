package exam

import (
	"sync/atomic"

	"quorate/check/client"
	"quorate/check/history"
	"quorate/check/judge"
	"quorate/check/load"
)

// JudgeRestored reads every group at the nodes of a cluster that has been restored from the backup: to the end of the run,
// or to its Moment. It returns how many groups it has judged.
func (e *Exam) JudgeRestored(nodes []*client.Node, toMoment bool) int64 {
	auditor := load.Auditor{Load: e.Load, Patience: e.Patience}
	var judged atomic.Int64
	forEach(e.archive, &e.stuck, func(old archived) {
		if toMoment && old.moment == nil {
			return
		}
		read := auditor.ReadCopy(old.group, nodes)
		var violation *judge.Violation
		switch {
		case read.Success() == nil:
			e.reportStuck(old.group, read)
		case toMoment:
			violation = old.moment(read)
		case old.final == nil:
			violation = judge.Group(append([]*history.Op{read}, old.group.Ops()...), false)
		default:
			violation = judge.Unchanged(old.final, read)
		}
		if judged.Add(1); violation != nil {
			violation.Promise = judge.Restores
			e.report(old.group, violation)
		}
		if failed := auditor.WriteCopy(old.group, nodes); failed != nil {
			e.reportStuck(old.group, failed)
		}
	})
	return judged.Load()
}
