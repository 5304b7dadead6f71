// Starts the pages, and shows the one that the address names.

import { initializeClusterPage, refreshClusterPage } from "./cluster.js";
import { getElement } from "./dom.js";
import { initializeQueryPage } from "./query.js";
import { initializeStreamPage } from "./stream.js";

const PAGES = ["query", "stream", "cluster"];

function showPage() {
  const currentPage = PAGES.find((page) => location.hash === `#${page}`) ?? PAGES[0];
  for (const page of PAGES) {
    getElement(`${page}-page`, HTMLElement).hidden = page !== currentPage;
    document
      .querySelector(`nav a[href="#${page}"]`)
      ?.setAttribute("aria-current", String(page === currentPage));
  }
  refreshClusterPage();
}

initializeQueryPage();
initializeStreamPage();
showPage();
initializeClusterPage();
addEventListener("hashchange", showPage);
getElement("token", HTMLInputElement).addEventListener("change", refreshClusterPage);
