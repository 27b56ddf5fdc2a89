#pragma once

#include "base/join.h"
