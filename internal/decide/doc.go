// Package decide runs procedures, so that a bed, a task or a delivery is given once. It changes no rule of validity or merging:
// all that it does is to read the log and write rows. Package decided has the tables and guards them, and docs/decisions.md has the promise.
//
// A call is a row. In each group, the decider of the present term runs the calls in turn, and records each decision in the same
// operation as its effects. The witness signs for the decisions, and only then does a caller get its answer.
//
// # The rule
//
// A group's decisions are sound if their turns are 1 to n, each once and each with the last in its past, the decider of the term has signed
// those after the term began, and nothing but a decision has changed a decided table. The pair works only while that holds, and no handover
// is open. Each checks that within the save in which it writes (audit.go, group.go, late.go).
//
// A call is its insert in the log. What is due to be run or undone follows from the live inserts and decisions alone (docket.go).
//
// Nothing cancels a witnessed decision unless it is forced. Each revocation is judged by its outcome, a handover's too (guard.go).
// If a device that has not heard of a term cancels its decisions, the group halts (lost.go). Only one device may make the first appointment (first.go).
//
// # A handover
//
// A superior asks for the end of the term, and needs stops from two of three devices: the decider, the witness and their appointer.
// A stop follows all that its device has signed or seen. So the superior then holds every witnessed decision, and any earlier
// request of a rival's, to which it gives way. It revokes the role of a decider that has not stopped, which cancels the decisions
// that the superior lacks, and cuts unsound decisions off in the same way (repair.go). The new term follows all that (appoint.go).
// The test in handover_test.go explores every order of those steps.
package decide
