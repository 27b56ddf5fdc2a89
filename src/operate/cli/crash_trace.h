// What a crash leaves in the log.
#pragma once

namespace tidemark::cli {

// From now on, a signal that a bug causes writes its number and the stack to the standard error,
// and then ends the process as usual. `addr2line -Cfie tidemark OFFSET` names a frame.
void trace_crashes();

}  // namespace tidemark::cli
