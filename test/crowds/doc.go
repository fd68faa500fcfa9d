// Package crowds tests, in virtual time, what a whole cluster gets done when many clients want more than its disks or links give.
package crowds
