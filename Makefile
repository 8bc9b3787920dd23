# Every target installs what it needs into .venv/ and .tools/. None needs root.
PYTHON ?= python3
# pip installs it, so that PIP_FIND_LINKS or PIP_INDEX_URL can select a CPU build.
TORCH ?= torch==2.13.0
UV := $(shell command -v uv || echo .tools/uv/bin/uv)
export PATH := $(CURDIR)/.venv/bin:$(PATH):$(CURDIR)/.tools/debian/usr/bin

.PHONY: install demo lint test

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
	tools/fetch-programs .tools/debian etcd-server prometheus libfaketime
	OMP_NUM_THREADS=1 .venv/bin/pytest -q -n auto --maxprocesses 20 --dist worksteal -m "not cluster"
	.venv/bin/pytest -q -n $$(($$(nproc) / 8)) --dist loadfile -m cluster

.tools/uv/bin/uv:
	$(PYTHON) -m venv .tools/uv
	.tools/uv/bin/pip install --quiet uv
