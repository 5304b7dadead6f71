import shutil
import subprocess
import sys

from local_cluster import ROOT_DIRECTORY


def test_pip_installs_from_a_git_url(tmp_path):
    repository, site_directory = tmp_path / "repository", tmp_path / "site"
    for path in "python", "protocol/src/main/protobuf":
        shutil.copytree(ROOT_DIRECTORY / path, repository / path)
    shutil.copy(ROOT_DIRECTORY / "pom.xml", repository)
    git = ["git", "-C", repository, "-c", "user.name=test", "-c", "user.email=test@example.com"]
    for arguments in ["init"], ["add", "."], ["commit", "--no-gpg-sign", "--message=Add sources"]:
        subprocess.check_output([*git, *arguments])

    pip = [sys.executable, "-m", "pip", "install", "--no-index", "--no-deps"]
    url = f"git+{repository.as_uri()}#subdirectory=python"
    subprocess.check_output([*pip, "--no-build-isolation", "--target", site_directory, url])

    program = "import raftgraph; print(raftgraph.__file__)"
    output = subprocess.check_output([sys.executable, "-c", program], cwd=site_directory, text=True)
    assert output.startswith(str(site_directory))
    assert (site_directory / "raftgraph/py.typed").exists()
