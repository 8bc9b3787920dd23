# Every target installs what it needs into .venv/ and .tools/. None needs root.
PYTHON ?= python3
# pip installs it, so that PIP_FIND_LINKS or PIP_INDEX_URL can select a CPU build.
TORCH ?= torch==2.13.0
LOWEST_PYTHON := 3.11
UV := $(shell command -v uv || echo .tools/uv/bin/uv)
export PATH := $(CURDIR)/.venv/bin:$(PATH):$(CURDIR)/.tools/debian/usr/bin

.PHONY: install demo lint test test-lowest lock-lowest

install: $(UV)
	$(UV) sync --quiet --frozen --no-dev --inexact --compile-bytecode

demo: install
	tools/fetch-programs .tools/debian etcd-server
	.venv/bin/cellcascade demo

lint: $(UV)
	$(UV) sync --quiet --frozen --inexact --compile-bytecode
	.venv/bin/ruff check .
	.venv/bin/ruff format --check .
	.venv/bin/mypy
	.venv/bin/python tools/generate_configuration_docs.py --check

test: lint
	$(UV) tool run --quiet pip --python .venv/bin/python install --quiet --no-compile $(TORCH)
	tools/fetch-programs .tools/debian etcd-server prometheus libfaketime chromium
	OMP_NUM_THREADS=1 .venv/bin/pytest -q -n auto --maxprocesses 20 --dist worksteal -m "not cluster"
	.venv/bin/pytest -q -n $$(($$(nproc) / 8)) --dist loadfile -m cluster
	$(MAKE) test-lowest

# The main job with the lowest Python and library versions that pyproject.toml admits.
test-lowest: $(UV)
	$(UV) venv --quiet --clear --python $(LOWEST_PYTHON) .tools/lowest
	$(UV) pip install --quiet --python .tools/lowest --compile-bytecode -r tests/lowest-requirements.txt --editable .
	.tools/lowest/bin/pytest -q tests/test_main_job.py

# Run this after a change to the project's dependencies. The test tools keep their versions of uv.lock.
lock-lowest: $(UV)
	$(UV) export --quiet --frozen --only-dev --no-hashes | grep -E '^(hypothesis|pytest(-asyncio|-timeout)?)==' | \
		$(UV) pip compile --quiet --no-header --no-annotate --resolution lowest-direct --only-binary :all: \
		--python-version $(LOWEST_PYTHON) pyproject.toml - > tests/lowest-requirements.txt

.tools/uv/bin/uv:
	$(PYTHON) -m venv .tools/uv
	.tools/uv/bin/pip install --quiet uv
