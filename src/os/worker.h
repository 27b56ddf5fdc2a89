// env::Worker on a thread of its own, which starts with the first job.
#pragma once

#include "env/loop.h"

namespace tidemark::os {

// `loop` must accept post() from any thread. A job's `work` is destroyed on the worker's thread.
std::unique_ptr<env::Worker> make_worker(env::Loop& loop, std::string_view name,
                                         env::Priority priority);

}  // namespace tidemark::os
