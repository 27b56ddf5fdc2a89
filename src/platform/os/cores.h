// Keeps the threads that a client's request waits for on other cores than background work.
//
// In a virtual machine the kernel wakes a thread on a busy core though others are idle, and it may
// then wait there for milliseconds. See journal/decisions/cores-apart.md.
#pragma once

#include <sched.h>

#include "env/loop.h"

namespace tidemark::os {

// The part of `all` for such a thread. All of them, if they are too few to divide.
cpu_set_t share_of(const cpu_set_t& all, env::Priority priority);

// For the whole process; call it on the loop, again and again, to follow a cpuset or `taskset -a`.
// A node that has no clients to serve is better off with every core for everything.
void set_cores_apart(bool is_wanted);
// For good, and before that is called. In a crowd, the share that serves would be too small.
void keep_cores_together();
// Moves the calling thread, if the cores have been divided or joined since it last called.
void keep_to_cores_of(env::Priority priority);

}  // namespace tidemark::os
