package layout_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

// linkSources are the files and directories that may point at the manual.
const linkSources = `README.md CHANGELOG.md CONTRIBUTING.md api cases client cmd deploy docs drills experiments internal journal monitoring record`

var (
	fencedCode   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	inlineCode   = regexp.MustCompile("`[^`\n]*`")
	markdownLink = regexp.MustCompile(`\]\(([^():\s]+)\)`)
	pageMention  = regexp.MustCompile(`\bdocs/[\w-]+\.md(#[\w-]+)?`)
	heading      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor  = regexp.MustCompile(`[^\pL\pN_ -]`)
	mentionsIn   = regexp.MustCompile(`^deploy/|\.(go|proto|py|sh|ya?ml|json|cfg|html|js)$`)
)

// linksOf returns what a file points at, as paths from the root that may end in an anchor.
func linksOf(name, text string) []string {
	if path.Ext(name) != ".md" {
		return pageMention.FindAllString(text, -1)
	}
	var links []string
	prose := inlineCode.ReplaceAllString(fencedCode.ReplaceAllString(text, ""), "")
	for _, match := range markdownLink.FindAllStringSubmatch(prose, -1) {
		if target := match[1]; strings.HasPrefix(target, "#") {
			links = append(links, name+target)
		} else {
			links = append(links, path.Join(path.Dir(name), target))
		}
	}
	return links
}

// resolves reports whether a link's file exists, and has a heading for the link's anchor.
func resolves(root fs.FS, link string) bool {
	name, anchor, hasAnchor := strings.Cut(link, "#")
	if !hasAnchor {
		_, err := fs.Stat(root, name)
		return err == nil
	}
	page, err := fs.ReadFile(root, name)
	if err != nil {
		return false
	}
	headings := heading.FindAllStringSubmatch(fencedCode.ReplaceAllString(string(page), ""), -1)
	return slices.ContainsFunc(headings, func(match []string) bool {
		return anchor == strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
	})
}

// brokenLinks lists the links under top that lead nowhere, each as "FILE: LINK".
func brokenLinks(t *testing.T, root fs.FS, top string) []string {
	var broken []string
	err := fs.WalkDir(root, top, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if path.Ext(name) != ".md" && !mentionsIn.MatchString(name) {
			return nil
		}
		text, err := fs.ReadFile(root, name)
		for _, link := range linksOf(name, string(text)) {
			if !resolves(root, link) {
				broken = append(broken, name+": "+link)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return broken
}

func TestLinksResolve(t *testing.T) {
	for top := range strings.FieldsSeq(linkSources) {
		for _, broken := range brokenLinks(t, os.DirFS("../.."), top) {
			t.Errorf("%s does not exist", broken)
		}
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	// The name is in two parts, so that TestLinksResolve does not take it for a link.
	const page = "docs/" + "page.md"
	root := fstest.MapFS{
		page:        {Data: []byte("# 1. A cell's `store`\n[a](#1-a-cells-store) [b](#code) [c](https://example.com)\n```\n# code\n[d](no)\n```\n")},
		"README.md": {Data: []byte("[a](" + page + ") [b](gone.md) `f[T](x)`")},
		"main.go":   {Data: []byte("// See " + page + ", and " + page + "#gone.")},
	}
	want := []string{"README.md: gone.md", page + ": " + page + "#code", "main.go: " + page + "#gone"}
	if got := brokenLinks(t, root, "."); !slices.Equal(got, want) {
		t.Errorf("found %q, want %q", got, want)
	}
}
