#include "lab/delay_dial.h"

#include <fcntl.h>
#include <sys/mman.h>

namespace tidemark::lab {

Result<DelayDial> open_dial(const Path& path) {
  using Cell = DelayDial::element_type;
  static_assert(Cell::is_always_lock_free);
  const os::Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open() || ::ftruncate(file.get(), sizeof(Cell)) != 0) {
    return os::cannot("open", path.string());
  }
  void* memory = ::mmap(nullptr, sizeof(Cell), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) return os::cannot("map", path.string());
  return DelayDial(static_cast<Cell*>(memory), [](Cell* cell) { ::munmap(cell, sizeof(Cell)); });
}

}  // namespace tidemark::lab
