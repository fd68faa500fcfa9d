package coordinator

// For tests, which are outside the package because coordinatortest imports it.
var AskIfLeading = askIfLeading

const SuspectAfter = suspectAfter
