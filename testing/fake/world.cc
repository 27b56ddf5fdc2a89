#include "fake/world.h"

#include "base/check.h"

namespace tidemark::fake {

Machine& World::add(const Process& identity) {
  const auto [machine, is_new] = machines_.try_emplace(identity.machine, *this, identity);
  CHECK(is_new);
  return machine->second;
}

Machine& World::add_machine(const std::string& name, const std::string& site) {
  return add({.machine = name, .site = site});
}

Machine& World::add_operator(const std::string& name, const std::string& site) {
  return add({.machine = name, .site = site, .is_operator = true});
}

}  // namespace tidemark::fake
