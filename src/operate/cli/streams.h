// The standard output and the standard error, such that no print fails.
//
// A full log disk or a closed pipe must not stop a command half way. So a loss is only noted, and
// the command fails for it at its end.
#pragma once

namespace tidemark::cli {

// Replaces `stdout` and `stderr`. Call it before anything is printed or opened.
void guard_standard_streams();
// Whether some of what was flushed to the standard output could not be written.
bool has_lost_output();

}  // namespace tidemark::cli
