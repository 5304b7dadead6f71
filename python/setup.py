"""Generates the modules that follow from the .proto files, and takes the server's version."""

import subprocess
import sys
from pathlib import Path
from xml.etree import ElementTree

from setuptools import setup

DIRECTORY = Path(__file__).resolve().parent

subprocess.run([sys.executable, DIRECTORY / "generate.py"], check=True)
setup(version=ElementTree.parse(DIRECTORY.parent / "pom.xml").findtext("{*}version"))
