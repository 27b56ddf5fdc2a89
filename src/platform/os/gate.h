// Which of the group's keys may call which service. Loop thread only.
#pragma once

namespace tidemark::os {

class Gate {};

}  // namespace tidemark::os
