package dialect

// These describe Anthropic's tools for using a screen or a browser.

var (
	coordinate      = listNamed("coordinate", "The x and y of a pixel, from the top left", integerSchema)
	startCoordinate = listNamed("start_coordinate", "The x and y at which a drag starts", integerSchema)
	region          = listNamed("region", "The left, top, right and bottom of the area to enlarge, in pixels", integerSchema)
	scrollDirection = wordNamed("scroll_direction", "Which way to scroll", "up", "down", "left", "right")
	scrollAmount    = integerNamed("scroll_amount", "How many notches of the wheel")
	seconds         = integerNamed("duration", "How long, in seconds")
	keyChord        = stringNamed("text", "A key, or keys joined by +, such as ctrl+s")
	heldKeys        = stringNamed("text", "Keys to hold meanwhile, such as shift")
	typedText       = stringNamed("text", "The text to type")
	repeats         = integerNamed("repeat", "How many times")
)

func computerTool(date string, zooms bool) tool {
	actions := []string{
		"screenshot", "cursor_position", "key", "type", "mouse_move", "left_click", "right_click", "middle_click", "double_click",
		"left_click_drag",
	}
	parameters := []parameter{coordinate, stringNamed("text", "The text to type, or keys joined by +, such as ctrl+s")}
	if date >= "20250124" {
		actions = append(actions, "triple_click", "left_mouse_down", "left_mouse_up", "scroll", "hold_key", "wait")
		parameters = append(parameters, startCoordinate, scrollDirection, scrollAmount, seconds)
	}
	if zooms {
		actions = append(actions, "zoom")
		parameters = append(parameters, region)
	}
	return builtIn("", screenDescription,
		append([]parameter{wordNamed("action", "What to do", actions...).needed()}, parameters...)...)
}

// clicks are the tools that press a mouse button once or more.
func clicks(parameters ...parameter) []tool {
	return []tool{
		builtIn("left_click", "Click the left button.", parameters...),
		builtIn("right_click", "Click the right button.", parameters...),
		builtIn("middle_click", "Click the middle button.", parameters...),
		builtIn("double_click", "Click the left button twice.", parameters...),
		builtIn("triple_click", "Click the left button three times.", parameters...),
	}
}

var computerToolset = append(clicks(coordinate, heldKeys),
	builtIn("screenshot", "Take a picture of the screen."),
	builtIn("zoom", "Take an enlarged picture of a part of the screen.", region.needed()),
	builtIn("cursor_position", "Say where the pointer is."),
	builtIn("mouse_move", "Move the pointer.", coordinate.needed()),
	builtIn("left_mouse_down", "Press the left button and hold it."),
	builtIn("left_mouse_up", "Release the left button."),
	builtIn("left_click_drag", "Drag from one point to another.", startCoordinate.needed(), coordinate.needed(), heldKeys),
	builtIn("scroll", "Turn the mouse wheel.", scrollDirection.needed(), scrollAmount.needed(), coordinate, heldKeys),
	builtIn("type", "Type text.", typedText.needed()),
	builtIn("key", "Press keys.", keyChord.needed(), repeats),
	builtIn("hold_key", "Hold keys down for a time.", keyChord.needed(), seconds.needed()),
	builtIn("wait", "Do nothing for a time.", seconds.needed()),
)

var (
	tab       = stringNamed("tab_id", "The tab, if it is not the active one")
	reference = stringNamed("ref", "An element's reference, from read_page or find")
	pointX    = integerNamed("x", "Pixels from the left")
	pointY    = integerNamed("y", "Pixels from the top")

	element        = objectNamed("target", "An element", wordNamed("type", "Always ref", "ref").needed(), reference.needed()).needed()
	elementOrPoint = objectNamed("target", "An element by its ref, or a point by its x and y",
		wordNamed("type", "Which of the two", "ref", "coordinate").needed(), reference, pointX, pointY).needed()
)

func point(name string) parameter {
	return objectNamed(name, "A point", wordNamed("type", "Always coordinate", "coordinate").needed(), pointX.needed(),
		pointY.needed()).needed()
}

// optIn marks a member of a toolset that reaches beyond the page, and so is offered only if the client enables it.
func optIn(t tool) tool {
	t.withdrawn = true
	return t
}

var browserToolset = append(clicks(elementOrPoint, stringNamed("modifiers", "Keys to hold meanwhile, such as shift"), tab),
	builtIn("navigate", "Open an address in the browser.", stringNamed("url", "The address").needed(), tab),
	builtIn("screenshot", "Take a picture of the page.", tab),
	builtIn("zoom", "Take an enlarged picture of a part of the page.", region.needed(), tab),
	builtIn("get_page_text", "Read the page's text.", tab),
	builtIn("read_page", "List the page's elements, each with a reference.", wordNamed("filter", "Which elements", "all", "interactive"),
		integerNamed("depth", "How many levels to list"), reference, tab),
	builtIn("find", "Find elements by a description.", stringNamed("query", "What to look for").needed(), tab),
	builtIn("form_input", "Set a form's field.", element,
		parameter{name: "value", schema: `{"anyOf":[{"type":"string"},{"type":"number"},{"type":"boolean"}]}`, required: true}, tab),
	builtIn("hover", "Rest the pointer on something.", elementOrPoint, tab),
	builtIn("mouse_move", "Move the pointer.", point("target"), tab),
	builtIn("left_mouse_down", "Press the left button and hold it.", point("target"), tab),
	builtIn("left_mouse_up", "Release the left button.", point("target"), tab),
	builtIn("left_click_drag", "Drag from one point to another.", point("from"), point("target"), tab),
	builtIn("scroll", "Turn the mouse wheel.", point("target"), scrollDirection.needed(), scrollAmount, tab),
	builtIn("scroll_to", "Scroll an element into view.", element, tab),
	builtIn("type", "Type text.", typedText.needed(), tab),
	builtIn("key", "Press keys.", keyChord.needed(), repeats, tab),
	builtIn("hold_key", "Hold keys down for a time.", keyChord.needed(), seconds.needed(), tab),
	builtIn("wait", "Do nothing for a time.", seconds.needed(), tab),
	builtIn("list_tabs", "List the open tabs."),
	builtIn("new_tab", "Open an empty tab."),
	builtIn("switch_tab", "Make a tab the active one.", stringNamed("tab_id", "The tab").needed()),
	builtIn("close_tab", "Close a tab.", stringNamed("tab_id", "The tab").needed()),
	optIn(builtIn("javascript_exec", "Run JavaScript in the page.", stringNamed("text", "The code").needed(), tab)),
	optIn(builtIn("file_upload", "Put files in a form's field.", element, listNamed("paths", "The files", stringSchema),
		listNamed("document_ids", "Documents that the client holds", stringSchema), tab)),
	optIn(builtIn("read_console", "Read the page's console.", tab)),
	optIn(builtIn("read_network", "List the page's network requests.", tab)),
)
